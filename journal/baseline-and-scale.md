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

## Second bottleneck: the slowest node

At 600 hosts on 31 two-core nodes, ingest kept up and the seal moved at 0.8 times real time, in steps of
2.5 s. The stitcher processes used 23 of the 62 cores, and tunnels, the kernel and time stolen by the VMs'
hosts about as much again. Nodes were busy for 0.95 to 2.0 cores with equal work, and the full ones were those
with the most stolen time. Every round of the join waits for every partition, and partitions are equal, so
our reading is that the slowest node sets the pace. Once the seal is late the provisional join starts too, and
adds to the load. At 420 hosts, which leaves the slowest node a quarter free, it held.

We did not build the remedy. The candidates are to weigh partitions and streams by each node's measured
speed, to skip the provisional join when the final one is late for lack of CPU, and the rival join that
pushes finished subtrees up with no barrier.

On one machine 600 hosts could not be tried fairly: the simulators took almost half of the 32 cores and
fell 7 to 11 s behind in 30 s.

## Not measured

The join during an incident of 500 ms requests at full scale, 1,000 real nodes each with its own
collector, and memory over an hour. Resident memory nearly doubled between the fourth minute and the tenth
(84 to 155 MB a node), across a failover, and we do not know how much of that is growth.
