# Moves that make no host late

**Problem.** After any fault on a busy cluster some hosts [stayed late for up to 40 s](linking-on-separate-machines.md#what-is-left), so every window needed a repair. The balancer caused much of that, and had been made so timid that a full stitcher kept its streams.

Figures are single runs on five cores of a 32-core VM whose other cores were overloaded, unless they are from [separate machines](faults-on-separate-machines.md).

## A move

A move changed the epoch first. The host then got no acknowledgement until the new copy was level, and no slicing until the new owner had replayed up to 30 s.

| Way | Verdict |
|---|---|
| Every follower slices too | Takeovers would be free as well, but slicing is about 45% of all CPU. Not built |
| The owner sends its live slicer with the switch | Acknowledgements still stop for that, and for all unsealed windows. A starved owner is the worst at it. Not built |
| **Plan the move, and switch once the next pair is prepared** | Chosen |

The switch is the same change of epoch as before, so no promise rests on the plan. The next owner slices only what the owner has committed. If it is not prepared in 10 s, the move is made the old way.
A drain and a change of zones use plans too. Light streams do not, since a plan is one more change of the state.

A minute's rest for a stream that had moved could then go. We also dropped the wide tolerance while finals lag, and had to bring it back for nodes that are not full: under a small quota a move takes a second's spare CPU.

## A death

The new follower must have everything before the next acknowledgement, and the new owner must replay.

| Way | Verdict |
|---|---|
| Acknowledge once the newest batches have two copies | They are useless without the checkpoint, so one more crash would lose acknowledged events |
| Slice batches that are not acknowledged | Results would no longer follow from the log |
| **Send a new checkpoint in place of the batches** | Chosen where it is under half the bytes. A simulated host has a checkpoint of 250 KB, and 430 KB of batches a second |
| **Checkpoint once the batches are six times its size** | Chosen, from 3 s on. It about halves the replay. Copies rose from 27.3 to 28.5 MB/s for 60 hosts |

## Why hosts stayed late

We blamed priorities: a stream that was 3 s behind became a backlog, and waited behind repairs. That limit is now 10 s, since each late second costs a repair.

The 40 s had another cause, which showed only on separate machines. After a cut of 45 s, some hosts stood at 19 s behind for 15 s, on machines that were a third idle. A stream that is over 15 s old and 30 s past the seal is held to 1.25 times
real time, which is meant for replays. But the repair, and so the seal, waits for hosts that are catching up. A live host that is behind the middle one is no longer held.

A backlog's slicing was paced, and its batches were not, so 45 s of them came at once. On a real network they cost as much as the slicing. The pace is now in the credit: four times real time on a node that is over 30% busy.

## Seeing who is busy

The share of CPU was the process's time over its allowed cores. It is now over the cores within reach: its own time and the idle time of its cores, or two fifths of what programs get if that is more.

| Signal | Verdict |
|---|---|
| The machine's busy share | A machine at half speed would have to shed most of its streams to look like the rest |
| Own time over own and idle time | Right beside a hypervisor or a tunnel. Beside a program that spins it is always 100%, hence the floor |

A member that has a third fewer cores than most is not just catching up after a stall, so it is relieved after 0.6 s and not 3. At a quarter, one that was merely busy with its network was relieved too. A halved quota used to get no relief until others were full. When its cores are back, so are its streams.
A node whose jobs queue counts as up to a fifth busier than it can show, and is remembered for 6 s in place of 20. With 8 s for all, streams went back and forth on noise.

Four stitchers with a core each took 150 replayed hosts, and a program then spun on one core:

| | Busy | Age at p99 | Finals, at worst |
|---|--:|--:|--:|
| Planned moves, and relief after 0.6 s of three times the median wait | 73% | 5.2 s | 7.6 s |
| Of just the median wait, and streams move at once | 68% | 2.0 s | 1.7 s |

In the first, hosts were late for two seconds, and the repair did the rest. A replay is about 0.4 s ahead of a live fleet.

A node whose hosts were cut off passed for fast, and was overloaded when they returned. Silent hosts no longer count as work.

A planner whose quota was cut to a quarter of its use was relieved only after 3 to 4 s, and answers were 3.6 and 3.0 s old at p99. Its jobs are few and short, so their waits say little.
A member with a tenth of the usual cores, and little more than it was using, is now relieved at once. That took 0.7 s, and gave 2.0 s.

## Under quotas

Nine stitchers with a fifth of a core each still fail their drills. These are single runs, with the first [changes to repairs](../join/repairs-on-a-busy-cluster.md) too, whose entry has later ones. Compilers may have shared the cores.

| | Age at p99: before, after | Finals at the end: before, after |
|---|---|---|
| `straggler` | 4.1 s, 4.0 s | 31 s, 1.2 s |
| `stitcher_dies` | 5.5 s, 12.9 s | 22 s, 41 s |
| `zone_lost` | 6.0 s, 5.7 s | 46 s, 70 s |

`cost_by_size` gave 1.2% of a core for each added stitcher, and later 0.8%. Next to nothing was changed for it, and the machine's load differed.
