# A call that timed out passed for a wrong clock

**Found by** a check of the fix for [blocked loops](blocked-loop-looks-idle.md).

**How it showed.** Two recordings of one machine gave "its clock is 2.002 s ahead of its peers'", and one was moved by the caller's timeout.

**Cause.** A request that comes before the accept has no recorded arrival. The close has one, at the same offset, and was paired with the request's write.

**Fix.** An arrival at an offset that has been read is no anchor. **Cost.** None.

**Test.** `Alignment.TakesNoCloseForTheArrivalOfARequest`.
