# A stitcher that is short of CPU

**Problem.** The balancer gave a stitcher more streams when a neighbour took half of its core. It judged speed by the CPU time used for the work, and one that gets less uses less.

| Signal | Verdict |
|---|---|
| CPU time for each byte | Right for a slow machine, and backwards for a starved one. Kept, but not for one that is relieved |
| How far its streams' slicing lags | A late host looks the same, and would be moved from stitcher to stitcher. Not built |
| The kernel's run-queue time or pressure | Not built: the simulator could not show it, and a job's wait in our own queue counts too |
| The time from a job's offer to its end, less its CPU time (chosen) | It covers neighbours and quotas alike, for two readings of a clock a job |

A member is *starved* while that is over 100 ms and three times the median member's, and it does not get its cores. Where all wait, moving work helps nobody. After 3 s it is relieved: it stops planning, coordinating and joining, and sheds
a third of its streams. That repeats while it starves. Only more work can show that the neighbour has gone, so steps are taken back slowly. At most a quarter of the members are relieved.

## What it gives

Real stitchers on loopback, on a 32-core machine whose load was 50 to 150.

The first six rows have four stitchers, each pinned to a core that other work also used, and then a program that spins on one of those for 60 s.

| Build | Hosts; busy when calm | The sick one's streams | Answers' age at p99 | Final results' lag at the end |
|---|---|---|--:|--:|
| 0.3.0 | 150; 50% | 37, then **41** | 2.7 s | 1.5 s |
| Now | 150; 67% | 37, then 30 within 15 s | 3.5 s, and about 2 after 20 s | 1.6 s |
| Now | 150; 73%, and already 5 s behind | 37, then 25 | 61 s | 40 s, growing |
| 0.3.0 | 80; 32% | 20 throughout | 1.7 s | 1.1 s |
| Now | 80; 32% | 20 throughout | 1.7 s | 1.3 s |
| Now | 80; 36%, and already 4 s behind | 23. Other work had starved another, which held the one place for relief | 7.3 s | 1.4 s |
| 0.3.0 | The planner of 32 is starved, under 1,000 light hosts | | 16.6 s | |
| Now | The same, three times | 32, then 19, in the one that we watched | 4.8, 7.7 and 20.2 s | 1.4 s in that one |

In the third row, no stitcher had CPU to spare. Relief does not ask whether the others can take the work, and we have not shown that it does no harm there.

Relief ends a lasting fault, but it cannot keep answers under 3 s old: it must wait to tell starvation from a stall, and until then every phase of the join waits for the slow one. That is for [the linker](linking-and-assembly.md).

## Tried and dropped

In the simulator, a stitcher whose log met `--disk` counted as failing, and its streams moved to two others that were nearly as full. We let it count so only while two others had room. Of 95 seeds with tight disks that mended
two and broke two others. The cause was elsewhere: [the carry](checkpoint-carry.md) had made one host's checkpoint 97 kB, where the rest alone is 59.
