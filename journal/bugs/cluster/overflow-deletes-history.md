# A shortage of memory, or a late host, deleted final results

**Found by** the outside check of overload: 20 s of a host with 20,000 threads left as little as 70 of 360 s of graphs. The late host's case was known (K19).

**Cause.** The heap's overflow took a third of `--disk` from all writers alike, and the refusals raised the floors, while logs that served only audits stayed. It also lowered the results' allowance. And graphs were deleted on purpose to lend their room to the logs.

**Fix.** Those take only the room of what can wait: see [the account](../../cluster/one-disk-account.md), which also has the cost.

**What remains.** On simulated disks that results had filled, a run with 20 s of overflow kept 3.5 s less of graphs than a calm one. The likely cause is that provisional results count in what `Rooms` lends, so the oldest graphs go for copies that the seal then deletes. `RetentionTest.NoGraphGoesForWhatIsOnlyShown` shows that, as an expected failure; the simulated run was not repeated. Leaving them out was not tried. By the shares it would halve what may wait for a late host on a full disk, and so lose new events to keep the oldest graphs.

**Tests.** `Retention.AHeapThatOverflowsCostsNoResult`, `LimitedDiskTest.TheHeapsOverflowTakesAllRoomButTheReserve`, `Overload.WhileAHostIsLateTheLogsBorrowFreeRoomAndTakeNoneFromGraphs` and `Allowance.ALastingShortageTakesNoRoomFromFinalResultsUntilTheyMustYield`. The second and third replace tests that demanded the old behaviour. The first was not seen to fail without the fix.
