# A hung endpoint with under 1% of the requests was calm

**Found by** the outside check of verdicts.

**How it showed.** All eight callers of `/pay` hung on a mutex while `/read` went on at 300 a second. `why` said "no rise beyond noise". After four minutes, `--endpoint` said that no request had that name.

**Cause.** Hung requests were tested only against their entry tier's percentile. Names were checked only against requests that had ended in the look-back.

**Fix.** If the tier's percentile does not move, each endpoint with hung requests is tested against its own calm, and the sentence names it. A long poll's own calm is slow, so it stays no news.
A later check found that an endpoint with under 20 earlier requests was still missed. Five are now enough, if the hang is ten times as long as the slowest.

**Cost.** Up to six more pairs of summaries for a question, while requests hang.

**Not covered.** Where the protocol gives no endpoints, or the hung requests are under 1% of their own endpoint too, they are only a note, with their wait.

**Tests.** `Why.NamesAQuietEndpointThatHangs`, `Why.NamesAHungEndpointWithFewOfTheRequests`, `Why.TakesNoLongPollForAHungEndpoint`, `verdicts/dead_endpoint`.
