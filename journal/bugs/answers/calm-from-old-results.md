# `why` called the present calm from old results

**Found by** the outside check of the connectors.

**How it showed.** The only host stopped reaching the cluster, and latency then rose tenfold. 30 s later `why` said "no rise", with no doubt.

**Cause.** With every host late, the results simply end, and no window waits for anyone. Nothing compared their end with the clock.

**Fix.** If a question about the present finds results over 10 s old, the sentence says since when there are none, and the state is not `calm`.

**Cost.** A replay with old times has that doubt while it runs.

**Tests.** `Why.CallsThePresentNotCalmFromOldResults`.
