# The baseline, and what limits scale

## The baseline

3251b4e is the first commit on which a real cluster gave a verdict. On an idle 32-vCPU VM with three
stitchers (`python3 -m lab.bench`, medians of three runs):

| | 3251b4e | ae6b639 |
|---|--:|--:|
| Events per stitcher CPU-second: fleet, replayed | 10.0 M | 11.4 M |
| The same, live | 7.9 M | 10.2 M |
| Lean | 4.1 M | 5.1 M |
| Real recordings | 2.5 M | 3.7 M |
| Bytes an event: fleet; real | 1.72; 1.82 | the same |
| From a request's end to an answer, p99 | 1.9 s | 1.5 s |

The current figures are in docs/performance.md. On a busy machine the baseline measured 8.4 M, and later
builds up to 17 M, so only alternating runs on an idle one are compared.

## First bottleneck: bytes

Six two-core stitchers on separate machines, with 100 hosts, each took in 46 MB/s: 9 bytes an event, of
which batches were 3.4. The rest was hops, which moved twice in each of two joins, one provisional and one
final. We had counted on hops being negligible beside raw events; that assumed 2.5 bytes an event and 140
a hop, and the real figures were 1.7 and 189. One join in steady state ([one-join](../join/one-join.md)), smaller hops and LZ4 brought it to
about 5.3 bytes an event on 31 nodes.

The same run showed that every new connection by name stalled 3 s. gRPC's own resolver asked a DNS server
that was not there. No test on loopback could have shown it.

## Second bottleneck: a second join on full nodes

At 600 hosts on 31 two-core nodes, ingest kept up and the seal moved at 0.8 times real time, in steps of
2.5 s. Nodes were busy for 0.95 to 2.0 cores with equal work. 420 hosts held. We blamed the barrier: every
round waits for the slowest node, so we expected to need weighted partitions, or the rival join that pushes
finished subtrees up.

That guess was mostly wrong. A log line with each phase's time and the node that it waited for showed two joins
running side by side, through the same windows, all the time. The provisional join started when the seal had not
moved for a second, and a final step of over a second looks just like that. It then doubled the load, which kept the steps
over a second. One slow step at the start was enough, and the cluster never got out again.

All rows are 603 hosts on the same 31 nodes, one run each of one to two minutes, and each includes those above it.

| Change | Out of each node | A step | Answered, p99 |
|---|--:|--:|--:|
| None (3399cea) | 42 MB/s | 1.5 to 3.5 s, for 5 windows | Not timed; the seal barely kept pace |
| Time spent joining does not count as a stuck seal (8221519) | 21 MB/s | 0.37 to 0.67 s, for one | 3.8 s |
| Slow stitchers get fewer streams (6a01ed2) | 17 to 31 MB/s | 0.27 to 0.44 s | 2.0 s |
| Hops move once, plain TCP, slicing yields to the join | 19 MB/s | Under 0.25 s | 1.7 s |

With the third row's code, a killed stitcher brought the state back by another door. Streams on full nodes were sliced
late, which looked like late hosts, which kept the second join running for the remaining 25 s of the run. The fix
(9547d9d) is that a host must be later than a step is long, since a preview costs about one step. Under overload the
steps grow, the bar rises, and the second join stops by itself. A host that is 30 s late still clears it. We first
added the same allowance to the stuck seal, and the simulation showed answers 2.04 s old with etcd away, so that was taken out.

The barrier was the smaller part, but real: in the second row nearly every phase waited for one node, which had
0.24 cores idle while others had 1.24. Each node now reports its CPU time and its streams' load, smoothed alike, and
the planner moves streams until slow and fast nodes are about as busy. Owned streams then ranged from 15 to 24, and idle time from
0.59 to 1.09 cores. Which node is slow changes from minute to minute, so some of that row's gain may be luck. Two other
signals were rejected on paper. The machine's idle time is the same for all stitchers that share a machine, so an empty
one would look slow and get nothing. A feedback loop on stored weights winds up while moves are pending. Partitions
stay equal, because changing them starts an era.

The rival join was not built, since this one reached the targets.

## Runs at full scale

| Commit | Hosts, stitchers | Minutes | Cores used | M events per CPU-second | Answered at p99: before a loss, in its minute, after |
|---|---|--:|--:|--:|---|
| 2bb9b63, before quiet events | 603, 31 | 10 | 14.3 | 12.6 | 1.76, 2.8, 1.78 s |
| a9aa302 | 1,001, 32 | 1.7 | 15.1 | 19.8 | 1.89 s, with no loss |
| 6e247d6 | 1,001, 32 | 8 | 14.9 | 20.1 | 2.04, 2.9, 1.96 s |
| 543208a | 611, 32 | 16 | 12.8 | 14.2 | 2.03, 2.6, 2.08 s |
| 168de5b, with tcmalloc | 611, 32 | 16 | 11.1 | 16.4 | 1.84, 2.3, 2.00 s |
| 913cc6b | 1,001, 32 | 8 | 17.1 | 17.5 | 1.99, 3.9, 2.14 s |

Each row had other machines, but for the last two. So 1,001 hosts at 17.5 M, after 20.1 M, need not be a loss: in alternating runs on one machine
the newer code is [18% faster](#a-thousand-hosts-against-a-hundred) at that size.

The row of 543208a is worse than the others predict, and we did not find out why. It came after the same virtual network had been
grown to 1,000 nodes, which changes how its tunnels work. It does not seem to be the code: with 150 live hosts on 16 stitchers
of one machine, 6e247d6 gave 19.95 and 19.7 M, and a3fe8d0 20.8 and 19.7 M, alternating.
Messages between 32 nodes also cost the same at any load.

Of the 2 s, about 1.1 are fixed: a window, the lookahead and a batch. The join takes 0.2 to 0.45 s, and the rest is
storing, the seal and the poll. Heartbeats are about 38% of all messages at 32 nodes, and are the next thing to cut.

The join did not stop scaling at any load that we could make. With 500 ms requests on all 603 hosts and the older join (6a01ed2), steps
grew to 1.1 s for two windows; after hops moved once, such a minute did not show in the answers' age. Requests of 5 s do cost
three to five times as much ([move-once](../join/move-once.md)).

On 988 real machines everything worked at the first try, after a rehearsal on 37. We had expected a storm of enrolments, and
all had joined before the load began.

## A thousand hosts against a hundred

Once quiet events had halved the cost of an event, what grows with the fleet showed: the ratio went from 1.10 to 1.28.
The profile at 1,000 hosts has more of `malloc` and of the kernel's wake-ups, so we tried more arenas. Two replays each, six
stitchers of 32 threads on one VM:

| Arenas | 100 hosts | 1,000 hosts | Ratio | Resident at 1,000 |
|---|--:|--:|--:|--:|
| 2 (kept) | 25.5, 26.9 M | 20.0, 20.6 M | 1.29 | 420 to 470 MB |
| 9 (`1 + threads / 4`) | 27.2, 27.4 M | 22.9, 22.9 M | 1.19 | 580 to 690 MB |

Nine arenas would meet the target. But five were what made memory creep ([stitcher-memory](stitcher-memory.md)), and the hour's soak has been run only
with two, so we kept those at first. [tcmalloc](stitcher-memory.md#tcmalloc) then took the lock away. Five alternating runs of each on one idle VM, which was slower than the
one above, as medians and ranges:

| | 100 hosts | 1,000 hosts | Ratio within a run |
|---|--:|--:|--:|
| 0eff2d6, glibc | 18.2 M (17.5 to 20.2) | 14.2 M (13.7 to 14.7) | 1.28 (1.25 to 1.37) |
| 2874830, tcmalloc | 18.7 M (18.0 to 20.3) | 16.8 M (15.5 to 17.4) | 1.12 (1.09 to 1.19) |

A replay of only 6 s at 1,000 hosts got no culprit, though p99 rose from 17 to 38 ms in four of its twelve windows. The rules for noise
rejected so short a rise, until [short rises](../answers/short-rises.md) got rules of their own. With 10 s the lock was named, and with 6 s too once `--range` gave the incident.
