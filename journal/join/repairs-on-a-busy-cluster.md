# Repairs on a busy cluster

**Problem.** After any fault on a busy cluster, final results fell 80 s behind or more, and answers got up to a minute old: [under quotas](../cluster/age-under-quotas.md), and [on separate machines](../cluster/linking-on-separate-machines.md).
Both entries concluded that a repair must rebuild only what changed.

**Result.** That was the wrong remedy, and was not built. The time went to a lone linker, to repairs that took it from fresh work, to a repair that could not end, and to streams that were moved back and forth. A busy cluster no longer collapses, and at 60% it catches up. **At 70% every script still fails.**

All figures are single runs of nine stitchers with 54 hosts of 300,000 events/s, each under a quota of about 0.2 cores, on five cores of a VM whose others had a load of 40 to 110. "70%" is how the quota was set.
Under it the same calm traffic then took 71 to 85%, by throttling, further linkers and the machine's noise. That spread is as large as the room that a fault leaves.

## The account

| By `perf` | Of a calm stitcher's CPU | A repair at real time, in points of a quota that is 70% full |
|---|--:|--:|
| Slicing | 52% | |
| Assembly | 15% | 11 |
| Linking | 5% | 3 |
| Loop and disk threads: batches, pushes, supply and copies | 26% | 9 |

So a repair costs a third of the calm load, and two fifths of that falls on every node, where it cannot yield. With 97% usable, it can go at 1.2 times real time at 70%, and 1.9 at 60%.
A sixth of the hosts that are back after 45 s need 12 s of all spare time to be sliced, which makes 57 s of windows to repair. That is 60 s in all at 70%, if no node ever idles, and 38 s at 60%.

## Why not only what changed

A request of the fleet has 11 hops. By the generator's truth for 200 hosts, in the mean of ten draws:

| Late hosts | 1 | 4 | A fifteenth: one stitcher's | A ninth | A sixth |
|---|--:|--:|--:|--:|--:|
| Requests that they touch | 6% | 18% | 46% | 69% | 85% |

The rest would have to be linked again all the same, and then be taken out of their pieces' columns, summaries and samples, which costs about what assembling them does. Layers of corrections would spare that, at the price of a second stored form for every reader.
It would pay only while a few hosts stay late for long. That came from moves, which are now [prepared](../cluster/planned-moves.md).

## What was changed, in order

| Seen | Change | By itself |
|---|---|---|
| One linker's node was full even when calm, since linkers went by bytes alone | Their number follows the quota | Calm answers from 3.0 s to 2.3 at most, by `--linker-size 3M` on the old build. The repair then took them to 7.4 s |
| A repair's job starts when no fresh one runs, and then has half of the quota until it ends | It pauses in `GiveWay` while the process is using all that it may | With the next two: 2.95 s at p99 in a shorter cut, and 4.1 s for 52.6 in the script |
| Steps waited for the node with most streams | `Loads` deals its assembly to the others | Not measured apart |
| A slow answer ended an era, whose restart made the next one slow | `PatientNetwork` asks the node whether it is there. An owner that is only slow is left out of the step | 4 failed joins and 8 skips became none |
| Steps of one window queued for 600 to 980 ms at the linkers | The next is pushed when they are nearly free, and short rounds run on the loop | Mostly under 100 ms |
| A repair took the lead's place with steps under way that still yielded | It finishes those first | Stalls of 1.1 and 1.9 s went. The pauses had brought this out |
| On 15 machines, the repair of a 2 s hole took 80 s | See below | At 58%, with one of nine frozen, finals were back within 8 s, and had still trailed by 4.5 s after 16 |
| A node with few streams took more assembly, seemed slow for it, and lost more: 3 to 10 streams a node | Slowness counts each node at the mean of the join's CPU | Our own fault, and not the only cause of moves |
| The repair waited for the slowest backlog, while most nodes were idle | It follows behind, and spares the backlogs' owners | **Worse** alone: their share of its supply took their spare time, and they never caught up |
| Two nodes had five of the nine returning hosts, and seemed fast, since spare time is not counted | Silent streams are spread by swaps with their followers. A backlog is no work, and its owner is given nothing | At 60%, backlogs ended after 23 s, from over 60. Finals were still 35 s behind |
| Each move copies all unsealed windows, and made new holes | While finals lag, only a node that its own streams fill gives any away | At 60%, final 35 s after the return |
| A repair's supply and copies made full nodes late | Its next step waits while a quarter of them are full, or answers are late, for up to 2 s a window | Not measured apart. At first a repair kept that pause after it became the lead, which stopped answers for 2 s |

### A repair that could not end

A repair stops when its residue agrees with the lead's. Hosts pause when their stitcher dies, and the lead [presumes](sealing-as-it-stands.md) that they have ended. The calls that this cuts short are unanswered, so they linger in its residue for the horizon of 60 s.
The repair has no such calls. In the simulator it is so quick that it always overtook the lead, and nobody saw it.

| Option | Verdict |
|---|---|
| Presume only after 10 s of silence | Every dead host would cost a repair |
| Graft the repair's long-lived items onto the lead | It covers real time-outs too, but is of use only while the two are close. Not built |
| **The lead drops those calls when the host goes on** | That step is marked unfit, so the digests still vouch for all that is sealed |

A hole that has a true unanswered call, a stall, or a server that is seldom called still keeps the two apart, for 10 to 60 s or until the repair overtakes.

That was only half of it: on 15 machines the next repair trailed for 55 s again. Printing each list of both residues showed two hops that waited for ever. The old era had read their caller ahead, and the new one began without that host.
A callee whose caller's window is read without it now becomes an orphan. A new lead also inherits the presumed tails, and a repair that stays just behind stops yielding, so that it overtakes.

### The residue

It is 1.8 MB for 4.3 MB of records, and **is still written twice with every step**. From the code, we took three quarters of it for the last window's covers and their spent marks, and packed those ("Pack a residue's recent calls").
That saved nothing, and was taken back: with a window of lookahead, no cover is recent. A count shows two windows of trails, which are 30 times as many as the hops that wait.
Storing it only at every fourth step would save more, but final results and each restart would be up to 2 s later.

## Tried and dropped

**Pausing the slicers too,** so that the kernel never throttles the loop. On full nodes a step took 0.55 s for 1.1. But more hosts were late, 10 to 17 for 1 to 8, since fresh slicing then yields as a backlog does. It was one line, `spare_time_.Run` for `kBacklog`.

**Only summaries for windows that are sure to be repaired** would free about ten points for the 20 s of a backlog. Not built: `show` would lack requests just when they are wanted.

## The scripts

Answers' age at p99 (for `catch_up` the greatest), and final results' lag at the end, in seconds. The limits are 3, and 5 or 3. Each pair is one run of one of the last few builds, and none has the quicker relief or the replacing of slow linkers that came after.

| Script | Before, at 70% | At 70% | At 60% |
|---|---|---|---|
| `hosts_cut_off` | 52.6, 98; or 4.7, 100 in the earlier entry | 4.4, 74; 4.7, 82 | **2.4, 1.4**; 2.9, 14 |
| `catch_up` | 3.4, 82 | 3.8, 94 | **2.2, 1.2** |
| `stitcher_dies` | 5.0, 28 | 3.9, 31 | 3.2, 1.6; 3.1, 1.7; 3.9, 1.3 |
| `straggler` | 12.3, 46 | 5.9, 41 | 3.2, 1.0; 3.4, 1.3 |

Only the 52.6 was measured again. `slow_planner` gave 3.7, 3.9 and 3.4 s for 5.7, all before its relief. Two more runs at 60% overlapped and starved their generators, and are left out.
At 60%, ages pass 3 s only in a fault's first ten seconds. Every script that audits was exact, and no final window changed.

## What is left

- At 70% the CPU is simply gone: without one node of nine the rest are over 90% busy, and a repair needs 23 points more. Only a cheaper join, or one that is thinner while it is provisional, would change that.
- A repair starts again if a stream moves while its old owner has dropped the windows that it pushed.
- Of the last 2,100 seeds of the simulation, at becdfdab, two failed. 10706 showed 7 requests in a provisional window of 5: for a repair from window 0, every host had been an entrance within the hour. That is mended.
  10994 is not. It never recovers, and says that its `--disk` is too small for what is not final.
