# Repairs on a busy cluster

**Problem.** After any fault on a busy cluster, final results fell 80 s behind or more, and answers got up to a minute old: [under quotas](../cluster/age-under-quotas.md), and [on separate machines](../cluster/linking-on-separate-machines.md).
Both entries concluded that a repair must rebuild only what changed.

**Result.** That was the wrong remedy, and was not built. The time went to a lone linker, to repairs that took it from fresh work, to a repair that could not end, and to streams that were moved back and forth. RESULT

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
| On 15 machines, the repair of a 2 s hole took 80 s | See below | It ends about 3 s after the hole |
| A node with few streams took more assembly, seemed slow for it, and lost more: 3 to 10 streams a node | Slowness counts each node at the mean of the join's CPU | Our own fault, and not the only cause of moves |
| The repair waited for the slowest backlog, while most nodes were idle | It follows behind, and spares the backlogs' owners | **Worse** alone: their share of its supply took their spare time, and they never caught up |
| Two nodes had five of the nine returning hosts, and seemed fast, since spare time is not counted | Silent streams are spread by swaps with their followers. A backlog is no work, and its owner is given nothing | At 60%, backlogs ended after 23 s, from over 60. Finals were still 35 s behind |
| Each move copies all unsealed windows, and made new holes | While finals lag, only a node that its own streams fill gives any away | At 60%, final 35 s after the return |

### A repair that could not end

A repair stops when its residue agrees with the lead's. Hosts pause when their stitcher dies, and the lead [presumes](sealing-as-it-stands.md) that they have ended. The calls that this cuts short are unanswered, so they linger in its residue for the horizon of 60 s.
The repair has no such calls. In the simulator it is so quick that it always overtook the lead, and nobody saw it.

| Option | Verdict |
|---|---|
| Presume only after 10 s of silence | Every dead host would cost a repair |
| Graft the repair's long-lived items onto the lead | It covers real time-outs too, but is of use only while the two are close. Not built |
| **The lead drops those calls when the host goes on** | That step is marked unfit, so the digests still vouch for all that is sealed |

A hole that has a true unanswered call, a stall, or a server that is seldom called still keeps the two apart, for 10 to 60 s or until the repair overtakes. So does a restart of the lead between a pause and its end.

### The residue

It was 1.8 MB for 4.3 MB of records, and about three quarters were the last window's calls: 23 bytes for each one's cover, and 16 to say that it is spent. The call's id follows from its cover, and being spent is a bit. RESIDUE
Storing it only at every fourth step would save more, but final results and each restart would be up to 2 s later.

## Tried and dropped

**Pausing the slicers too,** so that the kernel never throttles the loop. On full nodes a step took 0.55 s for 1.1. But more hosts were late, 10 to 17 for 1 to 8, since fresh slicing then yields as a backlog does. It was one line, `spare_time_.Run` for `kBacklog`.

**Only summaries for windows that are sure to be repaired** would free about ten points for the 20 s of a backlog. Not built: `show` would lack requests just when they are wanted.

## The scripts

SCRIPTS
