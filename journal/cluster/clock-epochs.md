# Collectors keep one time, and its steps are numbered

**Problem.** Hosts join only if their cluster times are within a window of each other. When the stitchers' time jumped, each collector followed at its own next measurement, and for some seconds callees counted as requests.
A clock that was set did that, and so did a restart of all after which the wrong clock won. Each of several rules for choosing the right clock had left a case.

The mistake was in the aim. It matters more that collectors share a time than that it is right.

| Option | Why not, or why |
|---|---|
| Better rules for which clock wins | Two clocks that disagree hold no evidence |
| Tell no time until they agree | One wrong clock of two would stop all new collectors. `status` says that they disagree instead |
| Always slew | An hour's error takes 50 hours |
| Only number the steps, and mark mixed windows | Honest, but each small correction costs requests |
| Go on from the collectors' time, slew up to 5 s, and step together beyond that (chosen) | |

Running collectors tell the time that they keep, so stitchers that have all restarted go on from it. A step carries its age, and each collector takes it when it is 5 s old. By then all have heard of it.
A stream's offset changes only between batches, so about 100 ms of mixed time remain. Batches carry the epoch for that, and the join makes no request from outside of a hop in mixed time.

Three pairs of real servers took 60 requests a second, and a lone stitcher's clock was stepped (`clusters/clock_is_stepped`):

| Step | 0.3.0 | Now |
|---|---|---|
| 3 s | 66 callees listed as requests, of 1,789 | All 1,804 whole |
| 20 s | 162, of 4,927 | None. In two runs, 14 of 4,747 and 6 of 4,873 requests lack their callee. The second checked that they say so |

The first row is the slew alone, and the second the common step and the epoch.

**A first version still split them.** A step of a lone clock is put off for a minute, in case it is a mistake. Each collector decided that by its own wall clock, and a new one took the new time at once.
An independent test started one 6 s after a step of 30 s, and 2,284 of 4,560 requests were split. A collector on the stitcher's own machine would have gone ahead too.
Now the stitcher says whether any collector doubts the step, and gives a new one the time that the others still keep.

**Witnesses.** A new pair of stitchers used to need two machines of collectors to settle a dispute, since one might share a stitcher's clock. Stitchers now state their machines, so one collector elsewhere is enough.

**Cost.** After a correction of 5 s, times are off for four minutes. After a restart of all, a new collector waits up to 2 s for the time, and spools meanwhile.
