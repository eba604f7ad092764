# Moving each hop once

## The problem

600 hosts on 32 small machines sealed at 0.8 times real time. On their links a byte costs about 6 ns at each end. A hop of
161 bytes went to the follower, to its connection's partition, to its root's partition and to the stored graph's second copy:
628 bytes, or about 500 with LZ4 on the join's messages, which then compressed the same bytes three times.

## Options

Bytes per hop that the join moves, on the fleet shape with 600 hosts and 32 partitions.

| Option | Bytes | |
|---|--:|---|
| As it was | 357 | About 225 with LZ4, for 1.2 µs |
| Labels alone: names once a host window | about 245 | On paper |
| Keys alone: a body moves once | about 255 | On paper |
| Both (0807182) | 168 | Taken. 61 are keys, calls, pulls and fetches |
| Both, and LZ4 on every message | 135 | 0.27 µs to compress, for 0.38 µs of bytes, before it is decompressed. Not taken, so the gauge of link speed went too |
| Both, with links pushed up to the caller's home in place of pulls | about 133 | On paper. Spent calls, late callees and open hops would all have to be decided anew, and it saves no round |
| Connections as labels too | about 158 | On paper. A connection's hops go to many roots, so a parcel would use most such labels once |

With the follower's copy (94) and the stored one (114), a hop now costs 376 bytes. That is 40% less than before on fast links,
but only 25% less than with LZ4 on slow ones. Half was the aim, and only the join's own messages reach it.

## What made it simple

[join-speed](join-speed.md) had set this design aside, because it adds a round and because a restart must bring keys and bodies
together again.

- **The last round's messages hold only hops,** which need no answer, so the step's `finish` reads them. The nodes meet at as many
  barriers as before. We found no way to fewer.
- **A residue holds waiting hops at their home, and their fates as marks,** which existed already for later windows. A restart splits
  those hops like any records. The first version took a hop with no mark for pending, so losing one part of a residue for
  good would have made requests of callees. Such a hop is now unclaimed.
- **A label keeps its index in every bundle,** and a bitmap says which are present. So a hop's bytes never change, and moving it is a copy.
  Renumbering labels for each message would have saved the bitmap and cost a rewrite of each hop.
- **A hop names its request but not its parent.** The root's partition links it by its first byte, as the matcher did. So the parcels are
  the stored graphs as they are, and a reader links them again.

Stored graphs did not shrink: 114 bytes against 110 at that size. Small pieces grew, which we had not expected to matter: with 180
requests/s on 16 partitions a hop took 154 bytes against 102, since a bundle has few hops for its labels and most requests are also
stored among the slowest. A piece under 256 KiB is therefore packed anew and compressed, and that hop now takes 98.

A call's id used to include its hop's checksum. Without it, two hops that claim exactly the same bytes in one window both lose the
callee, where one of them used to get it by chance. On about 110 real recordings, `requests --json` was the same before and after.

## Slow requests

The simulator's stall comes before a worker's calls, so nothing waits in the join. A local change moved it after them. Before, then
after; CPU is the better of two runs at a load of about 100.

| Requests | Partitions | CPU per hop, µs | Bytes per hop: sliced | moved | in residues |
|---|--:|--:|--:|--:|--:|
| Calm, 600 hosts | 8 | 1.20, 1.02 | 161, 94 | 339, 145 | 1, 1 |
| | 32 | 1.26, 0.95 | | 357, 168 | |
| | 64 | 1.39, 1.11 | | 360, 176 | |
| 500 ms, 300 hosts | 8 | 1.14, 0.98 | 178, 112 | 358, 159 | 118, 72 |
| | 32 | 1.26, 1.19 | | 375, 184 | |
| | 64 | 1.47, 1.21 | | 379, 194 | |
| 5 s, 100 hosts at a twelfth of the rate | 8 | 3.8, 3.0 | 798, 640 | 975, 312 | 1,060, 674 |
| | 32 | 4.6, 4.0 | | 1,003, 369 | |
| | 64 | 5.3, 5.6 | | 1,033, 399 | |

Nothing grows badly at 500 ms. At 5 s, notices and residues grow with a request's length, since each window repeats them. Open hops
used to travel whole each time, and now only their keys do. What remains is the follower's copy of the notices and the residue's second
copy. Writing only a residue's changes would remove the latter, but a restart would then need a chain of them, so it was not built.
Those last rows also have under 200 hops a partition and window at 32 partitions, where fixed costs rule.

## Translated addresses

A call with no callee was `external` unless a traced host had served that address, and behind NAT none has. Remembering every
connection that was served in the last 60 s would be 50 M keys if each request has its own. Learning the address when a request is put
together would make a run of windows differ from single steps. So each host window offers one connection for each of 16 servers that it
called, and the partition that also sees a hop on it in that window tells all the others. That is a function of one window's records, and
so survives any restart.

## The rounds of a window

A hop stays on the stitcher that sliced it until its request takes it. Only keys travel before that.

| Round | From | To | What |
|---|---|---|---|
| Load | The slicer's stitcher | Each connection's partition | The key of each hop, and the byte range of each call |
| Pull, once for each level | The partition that matched a hop | Those of its calls' connections | Which request wants their callees |
| Fetch, with the pulls | The same | The hop's stitcher | Where to send it |
| Parcel, a round later | The hop's stitcher | The root's partition | The hop |
| Lead, with the pulls | The partition that matched a hop | That of each [trail](../../docs/design/slicer.md) that it names | Which request wants a copy. The trail's own leads follow |

`stitch-lab join PATH` times the join alone on one thread, and prints its CPU time and the bytes that it moves and stores for each hop.
With `--late` it lets each host be late in turn, and says how many requests were whole and whether the final result is the same.
A window of three tiers takes four rounds of messages after the load, however many partitions there are. Cost rises with
partitions, since each gets a host's labels for fewer hops, and steeply once a partition has only a few hundred hops a window.

Connections are hashed to 1,024 shards, and in each the hops that an open caller called directly may weigh 2 MiB: 16,384 small hops on one
connection. A hop weighs its bytes, and as much again for each call that it made, rounded up to a power of two.
Those of one stitcher may weigh a quarter of its `--memory`, up to 128 MiB: about a million small hops at the default. Past either limit
the newest are `over_limit`, and past the second the results differ from those of `--input`.
