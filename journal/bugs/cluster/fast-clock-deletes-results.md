# One fast clock deleted every result

**Found by** the outside checks of the core and of clients' records. A lone stitcher that ran for 6 s with a clock 8 hours fast kept 68 of 688 requests. So did one of two while its partner restarted.

**Cause.** Ages went by the slowest wall clock of the live members, and that can be a single wrong one.

**Fix.** No wall clock ages anything. Each node counts its own running time, keeps it in the file `ages`, and notes how far its wall clock was ahead of it.
A block has reached an age only if it would have by the slowest that this clock has been during that much running time. So it does not matter how many clocks are wrong.

A vote of clocks was the other option. It leaves out the lone stitcher, which is the package's default, and all clocks may follow one wrong time server.

**Cost.** Time in which a stitcher is stopped does not count, so results can last longer than `--keep-graphs` by that much. After a slow clock they can last up to twice their age. `--disk` holds as before.

**Tests.** `AgeClockTest`, and `Retention.AFastClockThatNobodyContradictsDeletesNothing` in `lab/sim`.
