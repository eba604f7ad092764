# Fresh answers at 70% busy

**Problem.** With [one scheduler](one-scheduler.md) and [one exact lane](../join/exact-lane.md), three drills still failed. Answers were 3.6 s old after a death and 3.3 s after hosts returned, and neither caught up. At three times capacity 70% was stored. We blamed the linkers' rounds. That was wrong: these drills have one linker a lane.

All figures are from the simulator's drills, with one seed, unless they say otherwise. A throw-away table of each node's CPU by rank, kind and message, and a line for each step, showed the causes.

## Where the time goes

In points of the six stitchers' CPU, at 70% busy:

| | Calm | While a preview runs |
|---|--:|--:|
| Slicing | 42 | 42 |
| Taking, copying and writing batches | 16 | 16 |
| The exact lane, for each second that it gains | 13 | 13 |
| The preview | | 5.5 |
| Writing records that wait, and copying them | | 7 |

With one stitcher dead, the first four make 94% of what is left, and the fifth makes it over 100. So there is no one bottleneck: every waste of two points decides whether the lane gains on the clock. A linker is also a lump of 25% of one node.

## What each change gave

They are in the order in which they were made, so each figure includes those above it.

| Seen | Change | Gave |
|---|---|---|
| An heir sliced its inherited streams in turn with its own, so all were late | Slicing that is over a second behind the clock is a backlog. It was 10 s, and went by what was received | A death: 3.6 to 3.1 s |
| The preview began a second after a death, since the dead node's hosts had been punctual | It begins at once when a member misses a beat or hangs up. A new coordinator needs no history either | 2.8 s |
| On real processes a running preview waited 500 ms for the last hosts in every step, and then took 600 | It does not wait if the window would be shown over 1.7 s after its end | 2.0 s |
| Simulated streams were checkpointed like idle ones, since those limits in bytes were not scaled | `checkpoint_bytes`, which the drills scale | Heirs slice 5 s again, not 12 |
| A move sliced up to 37 s again, on a node that had no time | The owner stores a checkpoint first, once for each move. A busy cluster swaps owner and follower, which copies nothing. A node takes a sixth of a load at a time | With the next row: after a stitcher's return, final again in 43 s, from never |
| Nodes with a backlog looked idle, since only fresh work counted, and got the assembly | A node counts as busier the further its slicing trails | Three times capacity: 71 to 79% |
| The balancer counted assembly, which goes to idle nodes, and so hid their idleness | It counts linking alone, 2.4 times its jobs | With the next row: 98% of the five nodes' CPU is used, from 92 |
| A preview's lone linker also assembled | On a busy cluster another node does | |
| Records were spilled while the seal lacked only CPU | They wait for up to 60 s of the stream's own time. The linker's pipeline is deeper too | Hosts' return: the lane goes at 1.27 times the clock, from 1.03 |
| Then all streams spilled in the same second, and answers were 4.2 s old | Each has its own part of the limits | 2.2 s |
| 45% more was assembled than linked: jobs of the exact lane were given out again after a fixed 2.4 s | They go by their own recent times | A death: the lane goes at 1.1 times the clock, from 1.0 |
| A new owner gave full credit until it had measured its stream | It goes by the last owner's report | With a preview that is not started while most hosts are kept 2 s behind: 82% |
| After a death in an overload, four steps competed with the first | A new driver stores one step before it begins more | The seal stands for 9.0 s, from 10.5 |

## Tried and dropped

| Idea | Result |
|---|---|
| Spread the exact lane's linking over all nodes when it is behind, and the preview's over 1, 3 or 6 | After a death 21 to 24% of capacity was stored, against 43. Letters add half to the cost of linking, and there is nothing to pay that from. The code is in [the patch](spread-linkers.patch) |
| Eight steps under way, of half the size | No gain. Memory allowed only two or three anyway |
| Remember linking for 4 s, so that streams make room sooner | Steps are bursts, so streams moved on noise: 52% at three times capacity |
| Move at a smaller imbalance, or with a tighter fit | Worse by 5 to 14 points after a death |
| Call the cluster overloaded from 5 s | With a dead host as well, answers would have stopped sooner. Now the preview yields only to an exact lane that is near |

One design was thought through and not built. The exact lane's linker could run ahead and feed the preview, with the assembly trailing newest first. That ends the double linking once the linker has caught up, but the linker is the lump that is slow to catch up.

## Relief

The relief of a starved stitcher was a fourth controller, with steps up and down of its own. Now a node's averages are shares of the cores that it has at present, so the balancer follows a halved quota within a second. What is left is one mark, which the node sets for itself, and which takes it out of the join. Where the kernel does not tell of a neighbour, the node takes what it got while its jobs waited as its cores.

| Wrong guess | What showed it |
|---|---|
| Let the cores fade to their new value over 20 s | A quota of 0.2 after 12 free cores made a full cluster look idle for over a minute |
| A node may judge by all the beats that it has | When all quotas fell together, two of nine took themselves for starved. Only the watchers' beats are recent |
| Long waits on a node that uses little show a neighbour | Under a quota an idle node's odd job waits too, and one stall is remembered for seconds. Now some job must be waiting all the time, and each 3 s can only halve the estimate |
| Follow what it gets for as long as jobs wait | Waits outlast a backlog, so it shed everything. It takes the most that it got |

## Where it stands

The last column is the same code with `checkpoint_bytes` left unscaled, as the drills were before.

| Drill | Answers at p99 | Final results | Unscaled |
|---|--:|---|---|
| A stitcher dies; it returns | 2.1; 2.4 s | Not again within 70 s, which misses; again in 30 s | 1.9; 2.3 s. Not in 70 s; 13 s |
| One runs at half speed | 2.9 s | Never 5 s old | 2.4 s. Again in 8 s |
| A sixth of the hosts return | 2.2 s | Again in 92 s, which misses. The study expected 77 | 2.2 s. 98 s |
| Three hosts vanish | 2.2 s | Stored at 1.9 times the clock after the wait | 2.2 s. 2.0 times |
| Twenty users ask | 1.9 s | Never 5 s old | Not run |
| Three times capacity | | 84%, and the seal stood for 8.6 s | 82%, and 10.0 s |

Both misses are for want of CPU: after a death, over 95% of it is in use. Small changes move the time to catch up by 15 s either way.

Real processes ran on 32 cores with a load of 70 to 160, once each and on builds from along the way.

| Case | Result |
|---|---|
| One of six dies | 2.9 s and final again in 10 s; 2.4 s and 25 s, with the lock named in all 26 answers. In a third run all hosts were late though the stitchers had time to spare, which we put down to the generator, and answers were 17 s old. Before: 4.6 s, and never |
| A zone of three is lost, at 55% | 3.2 s, and final again in 13 s |
| A sixth of the hosts return | 2.4 s, from 4.5. Not final again in 100 s |
| A host is always late | 2.1 s, and 1.09 times the CPU |
| Three times capacity | 75%, and the seal stood for 7 s. The restarted stitcher took itself for starved and got no streams. That is mended, and was not run again |
| Twenty users, 600 hosts | 7.8 s, and 4.1 s with no users. Not worked on: what the loop and the asking threads do still has no rank |
| A host dies every 45 s for an hour | The export stayed under 96 s old. CPU was 0.16 cores at first and at last, and up to 0.23 between. The largest stitcher grew from 130 to 159 MB. A dead host stays in every beat, seal and pass over the roster until it is retired |

## A host that is back holds the join

A passed host's gap is closed by the planner, a moment after the host is heard. Until then the join does not wait for it, but its new records did raise the newest window. With no other host to wait for, the join then stored those very windows without it, and a resumed replay became late as a whole, in 11 of 12 runs side by side. Now a stream that has gone on within an open gap counts as standing at the seal. Closing the gap at the owner would have been quicker, but gaps must be in etcd before any step depends on them.
