# After an upgrade or a restore, windows did not name every host that they lacked

Found by the outside check of operations: a host that 0.2.0 had given up, and one whose stream began after a backup.

**Cause.** An absence began only with a tenure that ended on the roster. The first had left it, and the second was never on the restored one.

**Fix.** The upgrade's seal begins absences for the former tenures that were given up. A stream that is opened beyond a mark which the cluster does not have is absent from the seal up to its first window.
0.1.0 kept no former tenures, so its hosts cannot be named.

**Cost.** One more absence in each seal for each such host, within the same limit of 256. Its time was not measured.

**Test.** `Absences.BeginAtAnUpgradeForHostsThatWereGivenUpBefore` and `ComeBeforeAStreamThatARestoredClusterHasForgotten`.
