# One slow disk held up all final results, where a hung one did not

**Found by** the outside check of the cluster's core. One file system of four was frozen for 4 s at a time, and final results got up to 27 s old.

**Cause.** A disk was avoided only when one write took over 5 s. So that stitcher kept its streams and its part of the join, and every window waited for it.

**Fix.** `DiskPace` adds up the writes that take over a second. After two or more, with 5 s in all, the disk is slow until it has had none for 45 s. The planner and the join then leave it, as they do a failing one, while fewer than half of the stitchers are slow.

**Not chosen.** Calling it failing: where its streams cannot move, they would get one batch for each checkpoint.

**Cost.** Its streams move away, and come back a minute after the last stall. A disk whose writes all take just under a second is still used.

**Test.** `BadDisks.OneThatKeepsStallingHoldsUpNoResults` in `lab/sim`.
