# The recovery from an outage was a rise

**Found by** the outside check of readers.

**How it showed.** Both back ends died for 70 s, and nginx answered 502 at once. For minutes after the repair, `why` said "p99 rose 47 ms; 62% of it is gw making 1 calls to app a request, was 0", and the latency alert's condition held. After an outage of four minutes, the share of failures melted from 100% to 3.8% as it slid out of the last minute.

**Cause.** Blocks were calm or not by their latency alone, and quick errors were the calmest of all. An incident older than the look-back kept the last minute as its range even after its end.

**Fix.** A run of blocks in which most requests fail is no baseline, if a quarter more fail than in the rest and it is no slower than they are. Slow errors are still a rise. An old incident that has ended is told by its own last minute.

**Cost.** Just after an outage that filled the look-back, a new rise needs some calm since then, or must double the latency.

**Tests.** `History.TakesNoOutageOfQuickErrorsForTheCalm`, `History.FindsARiseOfErrorsThatAreSlowOrUsual`, `Why.TellsALongOutageThatHasEndedByItsOwnTime`.

**Later.** On the payments estate a dead callee failed only the slowest endpoint, a fifth of the traffic. Once that outage was the oldest part of the look-back, it set the calm level, and all since then was a rise.
A table lock was then told as "1 calls to ledger a request, was 0". Now a run in which five points more fail than is usual is set apart too, but only if it was quicker than the calm:
steady errors must not use up the baseline (`History.NorOneOfOnlyTheSlowestEndpoint`).
