# A slow canary was calm once its graphs had expired

**Found by** the outside check of the readers.

**How it showed.** `why --against peers` gave the whole range, but had read 441 of 2,051 requests, with no note.

**Cause.** The comparison's note was never written, and the range was not cut to the time with graphs.

**Fix.** It is cut and noted as for `why --host`.

**Cost.** None.

**Tests.** `Notes.AComparisonWithPeersIsOfTheTimeThatStillHasGraphs`.
