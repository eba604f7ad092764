# A killed collector's last batch made it pass for alive

**Found by** the tests of [receipts for killed streams](restore-loses-killed-streams.md), in the simulation.

**How it showed.** The successor logged that the stream "is still running elsewhere", and forgot it. Nothing became final until the silence limit, and the death was not counted.

**Cause.** A successor watches an inherited stream for 1.5 s, and takes any new batch for a sign that the spool is a clone's. A call that was on its way at the kill is such a batch.

**Fix.** If the maker ran on this kernel and its lock is gone, the first movement only begins a second watch. The lock alone does not decide, since a snapshot of a running machine has the same boot id.

**Cost.** 1.5 s more before such a stream ends.

**Test.** `Losses.ABatchThatArrivesAfterItsCollectorsDeathIsNoSignOfLife`.
