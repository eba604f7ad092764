# After a restore from a copy of an earlier release, an older collector's events were lost with no number

**Found** as a case left open by the fix for [killed streams](restore-loses-killed-streams.md).

**How it showed.** A copy of 0.2.0 was put back under 0.3.0. A collector of 0.2.0 that had started since ran on, and `audit` balanced without its earlier events.

**Cause.** Such a stream counts as this cluster's only if it is younger than the cluster's first open. Earlier releases did not note that time, so the first open after the restore was taken for it.

**Fix.** A cluster that has had tenures and a seal, but has no such time, counts as in use from the start. The seal that the stitcher found still bounds the stream's age.

**Cost.** None in time. An old collector that is moved from a dead cluster to one that is down for its upgrade can now be counted as a loss, as at any other restart.

**Tests.** `Losses.AlsoIfTheBackupIsOfAnEarlierRelease` and `clusters/restore_of_older_copy`.
