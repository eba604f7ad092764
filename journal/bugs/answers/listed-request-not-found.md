# `show` denied a request that had just been listed

**Found by** the outside check of histories, and the list of known bugs (K113).

**Cause.** An id holds the window of its request's end, and only two more were searched. And a provisional window may be out of reach, or joined again without a host, which gave "there is no request".

**Fix.** The heads of the next ten minutes tell which windows have so slow a request, and those are searched. Until its time is final, a missing id is an error that says to ask again.

**Cost.** A miss reads up to 1,200 heads. A request that is out of reach still cannot be shown.

**Tests.** `Joined.AnIdFindsItsRequestHoweverMuchLaterThatEnded`, `Joined.NoRequestIsSaidNotToExistBeforeItsTimeIsFinal`. They replace an expected failure that compared checksums of events, which ids no longer hold.

## The limit of ten minutes is gone

The search goes down the roll-ups, into those spans that have so slow a request. A miss reads at most 64 heads a level: `Joined.AnIdFindsItsRequestThoughThatWentOnForHours`.
