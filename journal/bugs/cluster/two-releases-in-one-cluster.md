# A stitcher of 0.2.0 and a newer one shared a cluster, and nothing was sealed

**Found by** the outside check of upgrades, which replaced one stitcher of three, as the package and the chart do.

**How it showed.** `status` had three live members and no repair, and nothing became final. Or the old ones joined, failed on the catalog, and were restarted without end.

**Cause.** Hops, checkpoints, the catalog and the calls between stitchers had all changed, and the state's format had not. The manual said that a new program writes only
what the format in force allows, and none did. An old stitcher also read a newer one's logs before it looked at etcd.

**Fix.** Each release has a format, and writes it to its folder and to the state when it starts. Old stitchers then stop with exit code 2, and refuse the folder.
The planner no longer raises the format, and the manual no longer promises a way back.

**Cost.** From the first new stitcher until all are new, nothing becomes final, and collectors spool. We first took it that a majority would do. But every
holder has restarted, so a stream waits for both its copies, as after any such restart. `status` therefore names the stitchers that are left, and the chart's pods are ready meanwhile:
they would have waited for a repair that needs the next pod.

**Tests.** `Upgrade.OldStitchersStopByThemselvesAndNothingIsLost`, `Readiness.DoesNotWaitForARepairThatNeedsTheNextStitcherUpgraded`, and `tests/test_upgrade.py` with a real release.
