# On a busy cluster, final results never caught up

**Found by** the fault tests at 70% busy, and explained by a review of the design.

**Cause.** Only a repair moves the seal after a hole, and on a full cluster it came last: it started up to 20 s late, paused 2 s for each window, and ran below questions. The lead kept skipping ahead, and hosts got credit whatever the backlog.

**Fix.** The coordinator keeps [arrears](../../../docs/design/join.md#who-goes-first), and every node has its verdict with the next heartbeat.

| Question | Choice | Why not the other |
|---|---|---|
| Go by the size of the backlog? | By how fast it shrinks | A host that returns after an hour would stop an idle cluster's fresh answers |
| One stage? | Two | At the advised load a repair may wait 20 s for a backlog to be sliced, and then needs only to start |
| Credit a fixed way past the seal? | As far as hosts were when it began | After a long wait, healthy hosts would spool for as long |
| Count a join that fails, or lacks an owner? | No: `status` says so | Slowing hosts would not mend it |

**Cost.** Fresh answers stop while it lasts. In one run of `clusters/catch_up`, on a machine with a load of over 200, answers got 42 s old and final results ended 37 s behind. Earlier runs had 3.4 to 3.8 s and 82 to 94 s. That script still fails.

**What is left.** After [a second round](../cluster/starved-stitchers-collapse.md), one run of that script on a machine with a load of about 60 had answers up to 17 s old. Final results went up and down between 9 and 33 s behind, and ended at 22 s. So the backlog is bounded, but four stitchers with 87% of their quotas to carry did not pay it off. `questions_under_load` was not run again.

**Tests.** `ArrearsTest.*`, `Progress.AnOverloadSlowsHostsKeepsTheBacklogBoundedAndPasses` and `Progress.AJoinThatFailsAgainAndAgainIsReportedAndSlowsNobody`.
