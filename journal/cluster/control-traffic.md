# Control traffic that follows change

## The state in etcd

The roster was one value, capped at 4,096 streams, which every node read again at each change.

| Design | Verdict |
|---|---|
| A key for each stream, with etcd's watches | A failover or a replay's open changes hundreds of streams at once, and a transaction takes 128 operations. Nodes would see half a change. A watch is also no linearizable read, so the check for an etcd that has gone back would still need the polls |
| 64 keys, each a share of the streams | Atomic, but a failover rewrites all of them, and etcd's 1.5 MiB is then the cap |
| **A key for each stream, and a key for each version's changes** | Atomic at any size. Every poll also asks for the next version's key, so that is the watch, at no extra round trip |

A change to one of 1,000 streams writes under 300 bytes. A stream's origin is random bytes, so later changes leave it out; otherwise a restart of
the whole cluster could have passed etcd's limit, and never finished.

Closed streams still stay on the roster until their windows are final, since the join finds their records by it. With no cap, and a seal that
waits 90 s at most, that locks nobody out. Their reports do still travel with each beat.

## High marks

One key for each collector run stayed for ever. Deleting by age bounds nothing under fast churn, and any deletion lets a very old retry count twice.
So the latest 65,536 are kept, and the state holds the time of the newest that went. An unknown stream's first batch must be later than that. All of that time
is sealed, so what is refused could only have been `late`. Trimming reads one 256th of the keys, by the first byte of the id, which needs no index and
takes in the keys of the first release.

## Heartbeats

All pairs exchanged all reports five times a second. Gossip would have made failover take several rounds, and the planner needs every report anyway.
So three watchers hear everybody. What the others had used the reports for:

| Need | Now |
|---|---|
| A broken link between any two, which stalls the join | One probe a tick, in turn. It takes up to 26 s on 128 nodes, where it took 2.5 s |
| Which hosts are late | The planner's overview. It is a lower bound, so the coordinator never uses it: a window said to be passed with no word of its records would be skipped |
| A dead owner's marks and timers | Relayed to followers once a second |
| `status` | Fetched from the planner |

In simulation the middle node sends the same calls and bytes on 128 nodes as on 16. With 128 processes on one busy machine (`python3 -m lab.bench.scale`),
an idle one took 1.1% of a core at the median, and the busiest 10%. Simulated with 10,000 hosts and no join, an ordinary node sent 31 KB of beats a second, and
the planner's death stopped acknowledgements for 1.2 s and took three versions of the state.

A version still costs each node a pass over the roster, to index it. That shows only when thousands of streams close at once, 45 to a version.

## The path from socket to slicer

We expected hand-offs between threads to be a quarter of a stitcher's CPU, and meant to let one thread take a batch from its socket to its hops. On 30 hosts of the real mix
and three stitchers, the profile said otherwise:

| Share of CPU | At full speed | In real time |
|---|--:|--:|
| The loop: all sockets, the join's and heartbeats too | 6% | 8% |
| Disk threads: all logs and results | 4% | 4% |
| Compute threads | 89% | 86% |

Of the loop, sending and receiving is 3.4 points and waiting 1.3. A batch is not copied between the socket and the slicer. So the rewrite could gain about 3%, and
would have put a slicer's milliseconds in front of heartbeats. It was not built.
