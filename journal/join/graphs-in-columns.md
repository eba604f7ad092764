# Stored graphs in columns

Graphs were stored as they came: 2,230 bytes a request for both copies, or 15 TB a day at the target load. The aim was a third. On separate
machines a byte sent costs about 6 ns at each end, so the second copy was CPU too, and drafts send it twice.

LZ4 on whole bundles had been dropped before: it about halves them for what it saves. Most of a hop's bytes are either said twice, as a call's link and its
callee's are, or follow from others, as a call's times do from its segments. Only a coder that knows the fields can use that.

Coding the decoded `Hop` would have been simplest, but then every new field needs a second encoder, and a forgotten one is lost in silence. So the
columns cut up the packed bytes, and a hop that would not come back the same is stored whole. A change of the hop's layout can only make it larger.

`stitch-lab join --partitions 3`, in bytes a hop, with summaries:

| Input | Before | Columns |
|---|--:|--:|
| Fleet shape | 104 | 41 |
| Lean shape | 84 | 28 |
| nginx and the payments application, overloaded | 99 | 40 |

So the aim is met only on the lean shape. On the fleet shape the bytes are: noise 10.3, durations 9.3, shapes 4.9, steps 4.8, call times 2.9, and 8.3 for the rest.
Eight bytes of the noise are the checksum of the hop's events. Dropping it from callees would reach the aim, but the deep audit finds each hop by it,
and that is the only proof that an event is in one graph. We kept it.

Coding is about 28% on top of the join's CPU, and 5% of a stitcher's. On loopback that is a loss. Between machines the 63 bytes that are not sent should be worth more.

The low bytes of durations never compressed, and are no longer tried. The allocator's thread caches went from 8 to 32 MB at the default memory: in two pairs of live runs the allocator's
share of the profile fell from 2.8 and 3.6% to 1.8 and 1.9%.

## Version 4

| Bytes a hop, with summaries | Fleet shape | nginx | postgres | redis | haproxy | grpc |
|---|--:|--:|--:|--:|--:|--:|
| Version 3 | 44 | 33 | 31 | 30 | 31 | 43 |
| 16 bits of a callee's checksum | 38 | 29 | 28 | 26 | 27 | 39 |
| Every connection remembered, each shape once, and a start expected from its call's | 33 | 26 | 27 | 23 | 25 | 36 |

The checksum could go after all. The deep audit now finds a hop by its link, start, count of events and those 16 bits, so one hop with the wrong events of the right number passes once in 65,536 times.
At first the high bits were simply dropped, and the simulator's checker failed: stored graphs no longer added up to the ledger. Now one callee holds the sum of them all, which costs 6 bytes a request on top of the table's figures.

Three stitchers' files then grew by 773 bytes a request for 964, with 100 hosts and 4,000 requests/s replayed for 10 s. The aim was 743. Counting a call that nothing awaits from the call before it, a new
connection's position as a varint, and zstd's level 4 for shapes and texts made it 734.

The fleet's noise had not been checksums alone. A block there has several times more connections than the 4,096 slots of the table, so most were sent anew, with their endpoints.

## Quiet clusters

Four quiet hosts had seemed to add 20 GB a day. Twenty hosts with 21 requests/s wrote 9.7 GB a day of batches and 1 GB of checkpoints, but those are kept for a minute.
History grew by 2.2 GB a day, which default disks held for 7 days. Each piece kept six graphs for 28 days, which was all of them. Small pieces now keep one,
and summaries may have the room that graphs do not need: 1.4 GB a day, and 19 days. Richer summaries took that back to 1.7 GB.

The rest is a summary and a head for each partition and window, each too small to compress. Fewer partitions when quiet would have put all history on two disks, and dropping the finest level with age
would have made roll-ups into data that needs copies. But the windows say much the same, so a full file is now compressed whole. An hour of those hosts, replayed, comes to 0.9 GB a day, and `status` gives the full 28 days.

## Eras and repair

Past 1,024 eras the oldest results expired, since the seal lists them. Using one era id again after a restart does not help: a disk that returns must still tell a failed
attempt's blocks from the right ones, which takes the same list. So the list was packed, to 11 bytes an era, and the limit is now what etcd takes.

Every node used to survey every other each second. Now the coordinator's publish gathers one number from each, which changes with damage or a failing disk,
and nodes plan when that or the members change.
