# A burst of slow requests deleted all stored results

Found by the outside check of the core. With `--disk 64M`, 2,400 requests of 20 s and 100 calls each wiped 71,811 final requests, which took a ninth of the disk. The seal then stood all the same.

**Cause.** When `--disk` kept refusing a write, the stitcher deleted its oldest results to make room. That was [kept for large checkpoints](../../cluster/room-is-reserved.md#what-stays-one-deletion-for-a-refused-write), but it did not ask which write it was. Here it was the residue, the hops that wait for their callers. It grew by 1.5 MB a second, and a disk holds two while a step is stored. At 23 MB no deletion could help any more.

**Fix.** No refused write deletes a result now: that code is gone. Previews give way, and then the write waits and the log asks for a larger `--disk`. The residue is stored compressed, so that far larger bursts fit. The same burst peaks at about 7 MB of residue, and becomes final with all its events in graphs. Its hops are synthetic and shrink sixfold. Real ones were not measured, and will shrink less.

**Cost.** A `--disk` under about ten checkpoints now stops storing until it is raised, where it used to lose its oldest graphs and go on. Collectors spool meanwhile. In the simulation that happens to 2 of the gate's seeds, which have 512 kB of disk for two checkpoints of 60 kB. Slowing hosts earlier would free at most 90 kB there, and we did not tune for it. Compression adds zstd at level 1 to each step, which was not timed.

**Not mended.** A burst whose compressed residue passes a quarter of `--disk` still stops the seal until an operator acts. The way out is to store each waiting hop once. A residue may hold more hops than wait, so a step could write only its new lots and name the earlier steps' files. But retention, repair and the hand-over all assume that the last step's residue is whole.

**Test.** `tests/test_disk_limit.py`, and `Room.NoFaultDeletesStoredResultsBeforeTheirShareIsFullOrPassesTheDisk`, which no longer excuses large checkpoints. Two tests demanded the deletion, and were replaced. `BadDisks.AtTheLimitStoredResultsOutlastAFileThatNoBudgetForesaw` demands the opposite. The random faults have an operator who raises `--disk` when the log asks for it and a checkpoint really is over a sixteenth of it, and they must then recover within the same time.
