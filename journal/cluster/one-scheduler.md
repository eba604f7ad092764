# One scheduler, and a simulator that can see load

**Problem.** Four controllers reacted to one shortage of CPU, each with its own timers, and the simulator saw none of it: a job's time was random whatever its size, and the real rule for ranks ([`Precedence`](cpu-precedence.md)) never ran there. So extra work looked free, and every change had to be judged on a noisy machine.

## What work costs

Each job now states its rank, its kind and its bytes. Three real stitchers under `fleet --shape real --hosts 24 --rate 80000` for 30 s, with a throw-away meter around each job, on a busy VM:

| Kind | MB | CPU, s | ns a byte |
|---|--:|--:|--:|
| Slicing batches | 113 | 4.92 | 43 |
| Linking skeletons | 55 | 0.42 | 8 |
| Assembling hops | 105 | 0.97 | 9 |
| Passes | 628 | 0.24 | 0.4 |
| The loop, mostly messages | About 640 at both ends (estimated) | 2.35 | 2.5, and 15 µs each |
| The rest, mostly the disk's threads | About 300 (estimated) | 1.37 | 4 |

The simulator charges these. Reads for questions were not measured, and count 5 ns a byte. What the loop spends is taken from the jobs, and delays its next task.

Real volumes would take minutes to simulate, so each byte stands for about 64, and the limits in bytes are as much smaller. With 1,000 events a second on each host, batches were 2.6 times too heavy beside hops, since headers dominate. With 4,000 slicing took 50% and the join about 24%, against 48 and 26% above. The drills use 3,000, and take 10 to 30 CPU-seconds each. Checkpoints and residues are magnified too, so they cost more there than in life.

## The drills on the old design

0.5.0's join and flow control, under the new scheduler. Six stitchers, 48 hosts, 70% busy.

| Drill | Answers at p99 | Stored again | Real processes had |
|---|--:|--:|---|
| A stitcher dies; it returns | 17.0; 22.6 s | Not in 70 s; 70 s | 4.6 to 18 s; 23 to over 60 s |
| One runs at half speed | 3.4 s | At once | 3.8 to 12 s |
| A sixth of the hosts return after 45 s | 30.1 s | Not in 100 s | 23 to 56 s; over 100 s |
| Three hosts vanish | 2.6 s | Never | The same |
| Twenty users ask | 4.4 s at first, then 2.7 | | 5.3 s |
| Three times capacity, and a death | The seal stood for 58 s | Goodput 29% | 32 to 53 s; 35 to 46% |

It fails in the same places as the real one, and mostly by more. Small changes move these figures much: an earlier build had 86 s and 16% in the last row.

The users' 4.4 s had another cause than the scheduler. Questions counted as a stitcher's need for CPU, so the balancer kept moving streams. With only fresh work counted, that drill passes.

## The policy

| Option | Verdict |
|---|---|
| Strict priority | Stops the seal in overload |
| Start a lower job only on a free core (0.5.0) | A job that has started runs on, so it needed a second mechanism that paused by the process's CPU clock, and a third that counted cores |
| Weighted turns, with a pause at `GiveWay` (chosen) | One mechanism. It counts the time for which a rank *has* a core, so it needs no CPU clock and no knowledge of throttling |

A job that is told to pause may be blocked on a disk, or never call `GiveWay`. So its successor starts at once, on another thread. The nice value of 5 stays, for cores that other programs use too.

An idle rank saves a second's share. With 100 ms, so that questions would get turns inside each burst of fresh work, answers under twenty users were about as old: 4.1 s against 4.4, in one run each.

At first a job paused only for another rank. A short read then waited for each long one, so a job now also pauses for one of an older window, with at most two started for each core.

## Credit that is pulled

0.5.0 had four paces: 1.25 times real time for a stream far ahead, 4 and 2.5 times for one catching up, and a stop after 3 s of unsliced batches. Its coordinator also set a limit from the join's arrears. Now a stream has credit while under a second of it is unsliced, or under a second of what its slicer lately did, so that a fast replay is not held to one second for each round trip. Each owner works out the limit for the join by itself.

| Wrong guess | What showed it |
|---|---|
| Hold hosts whenever the seal is behind and has moved in the last 30 s | After a cut of all hosts the seal waits for stragglers, and all would have waited with it. Now they are held only while the coordinator says that it waits for the join |
| A new stream may start with one batch | A call with a good batch and a malformed one was refused as overload. Until its load is known it has full credit |
| In an overload, give the join a third and slicing two, as planned | Goodput in the drill was 51%, and the seal stood for 21 s. With the join first it was 71% and 12 s |
| Charge a checkpoint by the slicer's size | Magnified, that alone took a fifth of the CPU in overload. A real one is 2% of slicing |

On real processes, six stitchers of 0.13 cores under three times their capacity for 120 s, with one killed and restarted, in one run on a busy machine:

| | 0.5.0 | With the exact lane and all of this |
|---|--:|--:|
| Stored, as a part of capacity | 35 to 46% | 98% |
| The seal stood for | 32 to 53 s | 8 s |

A second run, on a later build, gave 97% and a stand of just over 10 s, which misses the limit of 10.

The simulator is harsher, with 71% and 12 s. It magnifies checkpoints and residues, which come by the clock and not by the data.

## What the balancer measures

With the exact lane, the drills showed the balancer as the next cause. It took a node's fresh CPU time over the load of its streams. A node that had fallen behind did its slicing as a backlog, so it looked *fast*, and got more: 11 streams of 48 at 100% busy, beside others with 5 at 55%. It was also left alone while the seal lagged, which is when the busiest node sets the pace.

It now compares the CPU time for a byte that was really sliced, at any rank, and adds the node's excess in the join. The rule that left imbalances alone is gone.

| Drill, answers at p99 and the part of real time that was stored | Before | After |
|---|--:|--:|
| A stitcher dies | 3.7 s, 29% | 3.6 s, 59% |
| One runs at half speed | 4.5 s, 39% | 2.7 s, 81% |
| A sixth of the hosts return | 3.9 s, 41% | 2.9 s, 70% |
| Twenty users ask | 3.2 s, 31% | 2.2 s, 100% |

A quarter of the bytes for each linker, so that linking is spread over more nodes, made three of those four worse.

Relief stays, since no scheduler helps a node whose own streams fill it. A restarted stitcher was called short of CPU because its first beat has measured nothing, and so said that it had no cores.

## Where it stands

| Drill | Answers at p99 | Stored results | Its limits |
|---|--:|---|---|
| A stitcher dies; it returns | 3.6; 2.5 s | 80% of real time; then level with the clock | Missed |
| One runs at half speed | 2.7 s | Never 5 s old | Kept |
| A sixth of the hosts return | 3.3 s | 83% of real time | Missed |
| Three hosts vanish | 2.6 s | 1.3 times real time after the wait | Kept |
| Twenty users ask | 2.2 s | Never 5 s old | Kept |
| Three times capacity | | Goodput 70%, and the seal stood for 9.6 s | Missed |

In the first and third, one node is full while others have a tenth to a quarter to spare. A linker takes about a fifth of a core for each second of windows, and every step waits for the full node.

The users' drill passes and real processes do not, since it has only their reads: see [answers take turns](../unfinished/answers-take-turns.md).

The scripts `overloaded_loses_a_stitcher` and `overloaded_loses_a_zone` still fail. With quotas of under a tenth of a core, the first stored only about 5% of real time. The backlog stayed within 5 s in both. Once the quotas were lifted it caught up at about three times real time, which is too slow for their 45 s. Whether the generator or admission sets that pace is not known.

## The logs take over from a spool that is half full

Pulled credit made an overload lose events that 0.5.0 had kept. In `FullCluster` at three times capacity, spools of 96 KiB dropped batches while the stitchers' disks were empty.

| Option | Verdict |
|---|---|
| Take all that the disks have room for | Taking a batch costs a quarter of all its work, and has no rank. At three times capacity that is two thirds of the CPU, in every overload |
| Go by how far a host is behind | Spools differ, and so do rates. Any age is too early for one host and too late for another |
| **The collector says whether its spool is under half full** | Costs nothing until events are at stake. The other half is slack for a takeover |

The field says "can wait", so that a collector from before 0.6.0 counts as one that cannot. Its backlog is then taken sooner than it need be.

The drills' spools never fill, and their figures did not move. At 3 and at 12 times capacity nothing is dropped now. The logs stop a sixteenth short of the level at which they slow hosts, since at that level every stream also checkpoints and spills. A batch has about 300 bytes in a copy's index, so memory bounds them too.

| Wrong guess | What showed it |
|---|---|
| Slicers can go on as before | Credit had been what held them back for the join. They now wait by themselves |
| The seal stood for 45 s with little memory because one call emptied a small spool | A host now gets 4 s of its stream in a call, and the test passed, but by luck. A list of all jobs showed the cause: slicers with long backlogs kept their turns while the one that the seal awaited had none. So they wait 8 s ahead of the seal, even if the join has nothing to do yet |

The price: `final_backlog` now grows in such an overload, a new follower has more to copy, and taking batches leaves less for the join.

## The seal's stand after a death at three times capacity

It stood for 10.9 s: 1.6 since the last step, 1 to notice the death, 5.6 until the heirs had sliced as far as the seal, and 2.7 for the first step.

| Change | Stand |
|---|--:|
| In an overload, a new driver's first step is one window | 10.3 s |
| An heir takes no checkpoint by the clock while the seal waits for it | 7.0 s |

The second saves only a few jobs, so some of its gain is the luck of one seed. Goodput stayed at 84%. With both, final results caught up 66 s after a death at 70% busy, where they had not within 70.

Unrelated changes then brought it back to 10.0 s. A list of all jobs showed that heirs run none for 2 to 4 s, while their loops copy streams to new followers. Putting that off would leave batches with one copy for longer, so it stays. An heir now takes each stream only as far as the next seal needs before it goes on: 10.0 to 8.8 s, and 10.5 to 10.0 with another seed, for up to two points of goodput. So the limit of 10 s has next to no margin.

After hosts return, the linker's node is full while the others have a tenth to spare, and it sheds one stream in 8 s. Weighing its linking differently while the seal catches up did not help. With factors of 0.4, 0.7, 1, 1.5 and 2.2, the drill stored 81, 90, 99, 87 and 90% of capacity. We take it that the moves cost more than they free.
