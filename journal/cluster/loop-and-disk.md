# What the loop, the disk and the kernel cost

The aim was 15 ns an event for all that is not slicing or joining: sockets, hand-offs, copies, checksums, the allocator, logs and second copies. It was missed.
All figures are from three stitchers on a 32-vCPU AMD EPYC VM with a load average of 60 to 200, so times differ by a third from run to run and counts are the better guide.

## Where it goes

A recording of nginx (13.4 M events, 15 s) replayed with all stitchers on one core, in ns an event:

| | Full speed | Full speed, in the quietest run | Real time |
|---|--:|--:|--:|
| The loop | 25 to 38 | 13 | 95 |
| Disk threads | 18 to 23 | 11 | 49 |
| etcd's client | 3 to 4 | 1 | 11 |
| Compute threads | 235 to 272 | 146 | 251 |

- At full speed the kernel is 17% of the CPU: 6 points on the loop, 5 on disk threads and 5 to 6 on compute threads. Page faults are 4 of those points.
- There are 70,000 faults, which is just the first touch of 280 MB. Two thirds are on compute threads, 13% receive batches, and 12% copied for direct writes.
- Checksums are 1.6%, and the copy of a batch for its direct write 0.3%. A batch is copied by the kernel in and out of each socket, and once by us on each node.
- A third of the loop's time is not in the kernel, and a quarter of the disk threads' time is summing up results.
- In real time the cost is wake-ups, which do not follow the events: 200 a second on each loop, at 77 µs each with the cold caches that follow. That is 2.5% of a core for each node.
  Of a node's calls, 1,350 were the join's, 300 copies of batches and 60 or more heartbeats. Of 935 syncs, 400 were for batches and 364 for results.

So the batch's own path is a few ns, and running the slicer on the socket's thread could not gain more. What is left follows the join's steps and the size of the heap.

## Tried

| Change | Gain | Kept |
|---|---|---|
| Huge pages for the first eighth of the heap | Faults fell from 70,000 to 300, and system time rose from 24 to 46 ns an event to 90 to 146. User time did not clearly fall | No |
| Filling new heap pages by the megabyte (`MADV_POPULATE_WRITE`) | System time 34 to 48 against 38 to 58: within the noise | No |
| 1 MB of batches in memory for each stream, not 6 | None, and a third more wake-ups of disk threads | No |
| `--memory 256M`, to see what a smaller heap would give | A fifth fewer faults, and no time that we could measure | |
| Direct writes through one megabyte | Not measured apart. At most the 12% of faults | Yes |
| Small slicing jobs share a wake-up | With 78 hosts of 1,000 events/s on a node, compute threads wake 56 times a second, not 77 | Yes |
| Streams at rest are looked at five times a second, not twenty | The loop 3.5% of a core against 3.7%, and 4.3% before both | Yes |

We had expected huge pages to win, since a miss in the TLB is dear in a virtual machine. Our guess for the loss is that this machine hands free huge pages back to its host, so that
each must be faulted in there, 4 KB at a time. A stitcher that runs for days would pay that once, so it may be worth another try with a long run on quiet hardware.

## The watchers of a large cluster

Among 128 idle stitchers the three watchers took 6.5 to 7.6% of a core, against a median of 0.9%. Each woke for every one of 635 heartbeats a second, and walked all members to answer it.
Beats and ticks now fall on multiples of their period by the wall clock, so a watcher takes a round of beats in one go, and it looks only at members that are already doubtful.
They then took 2.7, 2.7 and 3.2%, against a median of 0.8%, though on a quieter machine. Just after the change, on a far busier one, they took 4.3 to 5.6% against 1.3%. Half of what is left is sending replies.

With 10,000 hosts on 128 simulated nodes and a model of the join, the planner's death stops acknowledgements for 1.4 s. Real stitchers with that share, 78 hosts of 1,000 events/s each, took 7 to 14% of a core and 70 MB.

## Another try, for 0.4.0

The aim was a third of what wire, logs and kernel cost. It was missed: we took off about a quarter, and on short replays the new join's traffic ate some of that.
These are ns an event outside the compute threads' own code, by `perf record`, on a machine with a load of 60 to 80:

| Load | 7023a36a | Now | Of all CPU, now |
|---|--:|--:|--:|
| 12 live hosts of the real mix, once warm | 29 | 23 | 11% |
| nginx at its own pace | 104 | 82 | 25% |
| Redis at full speed, which takes 0.7 s | 63 | 62 | 18% |

| Change | Gain by itself | Kept |
|---|---|---|
| The first eighth of the heap in huge pages, never returned | In three alternating runs, faults fell from 41,000 to under 800. They cost 10 ns an event before and 3 after for nginx, and 18 and 5 for Redis | Yes |
| `MADV_POPULATE_WRITE` | A first touch of 4 KiB took 1.7 to 2.1 µs against 2.5 to 3.1, and 0.7 to 1.3 in huge pages | No |
| [Fewer ticks and syncs](light-hosts.md) | Disk threads' kernel time went from 23 to 14 ns at nginx's pace, together with the new join | Yes |
| Touching the heap at the start | Not built. It would only move the cost out of the benchmark | |
| Longer gathering for busy hosts | Not built. All of a window's slicing would come after its end | |

Huge pages had lost the first time, and we do not know what differs: this time the pages are also never returned. The price is that a stitcher stays at up to a tenth of `--memory` after a burst.

**The roofline.** The live hosts send 1.8 bytes an event. With the second copy and the join's skeletons, hops and pieces, 6.5 bytes cross a socket and about 5 go to a disk. At the 0.65 ns a byte that we measured for loopback, and
the 0.5 that [a direct write](stitcher-memory.md#direct-writes-after-all) took, that is 7 ns. Interrupts that land on compute threads add 3. Of the other 13, seven are the loop's own code, spread over hundreds of functions that run cold.

In the Redis replay the batches were nine calls and 3.7 MB, of 28 MB on the wire. The rest of that run's cost is the join's bytes, its files' syncs, and the fixed cost of three processes for the better part of a second.
So the path of a batch has little left to give. The next step would be fewer bytes in `supply`, which is the join's largest flow.
