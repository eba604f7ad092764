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
a hop, and the real figures were 1.7 and 189. One join in steady state ([one-join](one-join.md)), smaller hops and LZ4 brought it to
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
