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

Four stitchers had a core each and 200 hosts of 300,000 events/s, on an otherwise idle 32-core AMD EPYC VM. Then a program spun on one of those cores for 60 s. Three runs of each build, in turn:

| | 0.3.0 | Now |
|---|---|---|
| Busy when calm | 85, 77 and 72% | 82, 81 and 74% |
| The sick one's streams at the end, from 50 | 68, 67 and 65 | 27, 35 and 33 |
| Answers' age at p99, where we wanted under 3 s | 9.0, 4.8 and 5.3 s | 3.9, 3.8 and 3.8 s |
| Final results' lag at the end | 53, 49 and 44 s, growing | 38 s and growing; 1.9 s; 1.2 s |

In the first of the new runs it shed too much. The sick one then used about 30% of its core where it could have had 50, and the others could not carry the rest. Relief does not ask whether they can.

On a machine whose load was 50 to 150, the same fault gave anything from 1.7 to 61 s. Once, other work had starved a second stitcher, which held the one place for relief.
There a starved planner of 32, under 1,000 light hosts, made answers 4.8, 7.7 and 20.2 s old at p99 in three runs, against 16.6 s in one of 0.3.0.

Relief ends a lasting fault, but it cannot keep answers under 3 s old: it must wait to tell starvation from a stall, and until then every phase of the join waits for the slow one. That is for [the linker](../join/linking-and-assembly.md).

## Shedding no more than the others can take

The simulator showed why it shed too much (`Stragglers.ShedNoMoreThanTheOthersCanTake`: four nodes with a core each, and one loses half). A node that has shed enough still
waits for seconds while it works off its backlog, so it took two more steps. Those came back only after minutes.

| Option | Verdict |
|---|---|
| Take a job's CPU time over its running time as the node's share, and drop the steps | Not built. Short jobs are not preempted, and a quota shows only under load. It also leaves out the join, which a relieved member is spared |
| Stop while its wait shrinks | Not built: a wait is known only when a job ends, so it goes on rising for as long as the backlog is deep |
| Small steps, up to the others' room, and back by what it was seen to get (chosen) | It needs no new measurement: a starved node uses all that it can get |

| Busy when calm | The others' cores afterwards: before, now | The sick one's, of 50%: before, now |
|--:|---|---|
| 66% | 84%, 80% | 18%, 29% |
| 74% | 98%, 91% | 15%, 37% |
| 82% | Overloaded, 96% | 16%, 41% |
| 87%, which is all that is left | Overloaded, 97% | 17%, 49%, with final results 27 s behind before they recover |

That is the simulator alone: the machine was never idle enough to repeat the real runs.

A planner of 32 that was held to 5% of a core under 1,000 light hosts, which is about what it needs, gave answers up to 2.6 s old in one run and 7.1 s at p99 in another. Under 2,000 hosts relief came after 6 s, and answers
were up to 13 s old: joins went on failing on the relieved owner while its streams moved. No sound stitcher was marked down. A quicker first step was not tried, since a false one lasts five minutes.

## Tried and dropped

In the simulator, a stitcher whose log met `--disk` counted as failing, and its streams moved to two others that were nearly as full. We let it count so only while two others had room. Of 95 seeds with tight disks that mended
two and broke two others. The cause was elsewhere: [the carry](../slicer/checkpoint-carry.md) had made one host's checkpoint 97 kB, where the rest alone is 59.
