# `why` was calm once every collector had gone

**Found by** the check of the manual's limits.

**How it showed.** The only host shut down, or was given up. `why` said "no rise beyond noise" of its last traffic, for good.

**Cause.** A cluster with no open stream was taken for a finished replay, whose last minutes are what the user asks about.

**Fix.** The control state notes whether its latest stream was a collector's. If so, and none has been open for 10 s, a calm answer to a bare `why` becomes `too_little_data`, and says since when there is no result. A rise is still told as it is, since a load test often ends with its collectors.

**Cost.** One field in the control state. After a calm load test whose collectors have ended, `calm` needs a `--range`.

**Tests.** `Why.CallsThePresentNotCalmOnceEveryCollectorIsGone`, `Extent.IsDesertedByTheLastCollectorButNotByAReplay`, `verdicts/every_collector_ended`.
