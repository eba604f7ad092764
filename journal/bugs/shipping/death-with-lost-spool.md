# A death with a lost spool counted twice, or never

We found it beside the late successor. If the host had been given up first, a collector with an empty spool counted nothing. If the spool turned up after `replaced`, one death counted as two.

**Cause.** A tenure that left the roster lost its origin, and a new tenure knew nothing of its stream's earlier death.

**Fix.** A silent tenure keeps what a successor needs for its proof, and the high mark says whether the death is counted.

**Cost.** Silent tenures and high marks keep a little more in etcd.

**Test.** `Losses.ADeathCountsOnceIfItsSpoolIsLostOrTurnsUpLater`.
