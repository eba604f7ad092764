# The slicer's speed

## The problem

Slicing is the stitcher's largest cost. The aim was 25 ns an event on top of decoding.

Figures are thread CPU time for `Slicer::Push` less `DecodeBatch`, over the first 6 s of recordings with hosts taken in turn, as the
least of six runs for each round of batches. The machine (32-vCPU AMD EPYC VM) was shared and loaded, and the same program varied by 25%
between runs, so old and new always ran side by side. Instruction counts are from `valgrind --tool=cachegrind`.

| | Fleet shape | Lean shape | Real recordings |
|---|---|---|---|
| Before 146be8c | 25.2 ns | 50.9 ns | 77.5 ns |
| After | 22.7 ns | 41.7 ns | 57.1 ns |

The aim is met for the fleet shape only. The rest is paid for each hop, not each event, and the other two have far fewer events a hop.

## What helped

- **Sifting** (220ad51; [quiet events](quiet-events.md) later replaced it). About half of all events are system calls that mark nothing, mixed at random with those that do. A first pass with no
  branch on the event adds them to their threads and lists the others, which then take one jump by type and operation together. Fleet shape
  went from 38.5 to 27.6 ns in one pair of runs, in which the lean shape did not move; a noisier measure than the table's.
- **Checks for each run of 256 events,** not for each event: ticks, gaps and limits. With checksums passed by value and a hint for finding a hop's
  actors, instructions an event on the lean shape fell from 517 to 457.
- **Filing hops in time order,** with their jobs prefetched and each timeline searched from its last answer: about 7% on lean and real.
- **Sweeping sockets after every fourth batch.** Real hosts have many that are idle.

## What did not

- `-fno-slp-vectorize`, on the guess that 16-byte loads of just-stored tallies were stalling: no change.
- Link-time optimisation: within 4% either way.
- Filing a hop at its reply, while its data is in the cache, was set aside on paper: a later write may continue it, so its work has to be kept anyway.

The profile is now flat: no function of the slicer but the event loop has more than about 4%.

## Memory

`Slicer::MemoryBytes` gives 1.3 MB for a host of the fleet shape and 4.2 MB for the lean shape, and up to 5.5 MB while requests hang, which
keeps every thread's history until the limit on spans shortens it.

## Real recordings: the cost of a hop

A real host has a hop for every 18 events, so slicing took 1.4 µs a hop and 74 ns an event, decoding included. Old and new ran side by side at a load of 80 to 180.

| Change | Real | Lean |
|---|--:|--:|
| Before | 73.8 ns | 53.5 ns |
| A closed hop is filed 2 ms later, not at the next tick (9de8bb2) | 72.4 | 49.5 |
| Structs written in place, one cursor for a packed hop, labels compared before they are hashed (a2e66d3) | 67.9 | 48.0 |

A profile by source line put 15% of the samples on `push_back({...})`, where we suspect a wide load of fields that were just stored. Writing in place gained less than half of that.
We had expected more of early filing too, on real recordings; it does take a sixth off the slicer's memory.

Three more tries (6cb6e6f) were each within the noise of 3%, and were removed: a thread's fields in the order of use with idle threads visited less often, a bookmark into the timeline for each hop,
and fetching an event's object eight events ahead. The slicer's own functions are now 27% of a stitcher's CPU on real recordings, and only the event loop has over 1.5%.

## A busy host

Under other work a host has many neighbours and many short waits for a CPU, and slicing with decoding took 131 ns an event on real recordings and 71 on the lean shape (medians of five, side by side, at a load of about 50).
bf7243d made that 120 and 64, with runs that overlap; instructions on the real recordings fell by 6%. A queue wait looks its two commonest sums up once, a short range no longer probes the span 128 back,
every closed hop's work is prefetched, and idle threads are visited at every fourth batch. The windows of 128 recordings stayed the same byte for byte.

Skipping every idle thread changed them, since loose events were then settled later. Fetching an event's object ahead again showed nothing beyond the noise.
The slicer is under a third of a stitcher's CPU, so no change to it alone can give 10 M events per CPU-second on real recordings.

## With frames, stacks and followed waits

`stitch-lab slice` took 160 to 260 ns an event on six small recordings of real servers, and 81 on the simulated real fleet, at a load of about 50. The machine has no
counters of instructions, so the figures below are shares of `perf` samples on those six.

| Part | Share |
|---|--:|
| The path, its samples, and packing the hop | 48% |
| Decoding | 11% |
| Upkeep, with its walk of all hops | 3% |
| Making, moving and freeing jobs | 2 to 3% |

So neither a short way with no job nor an upkeep with no walk can gain more than 3%, and they were not built. Remembering the time between two of a thread's samples took the
search for them from 9.3% to 2.0%, with the same digest. What is left is mostly the walk through other threads' spans behind queues and locks: an overloaded
Python, with hundreds of threads at its interpreter's lock, costs 600 ns an event. Where streams overlap, assigning calls is about a quarter of the time. Offering a call to 4
neighbours in place of 8 lost 3.6 points on `java_grpc_streams`.

## Assigning calls, and inlining

Frames, stacks, followed waits and the assignment of calls had made a stitcher 25 to 35% slower for each real event than f5fd572. We expected the loss in what every transfer
records for long waits, but no function of `path/transfers.cc` has 1% of the samples. On the nginx workload of `lab.bench` the assignment had 19%. The rest of the profile is flat.

Runs on different CPUs varied by 70%. So the builds ran at the same time on one CPU (`taskset`), where they meet the same noise; two copies of one build then differed by 0.5% at most.
Each figure is one such run of `stitch-lab slice`, against the row above. Every digest stayed the same.

| Change | nginx | redis | Simulated real fleet |
|---|--:|--:|--:|
| The search for requests near a call stops once all that remain had ended, or not begun | -5.0% | -2.7% | -1.8% |
| A cut that changed nothing is not dealt again until another has | -1.8% | +1.0% | +0.6% |
| No branch in a timeline's search, no switch for a running span, no call for an absent lock or stack (measured together) | -2.3% | -1.7% | +0.7% |
| The walk of a course is inlined into the sum of its cost | -2.4% | -1.1% | -1.3% |
| `-O3` and an inlining threshold of 1000, for the slicer alone | -1.6% | -1.6% | -2.1% |

The first two rows ran on a busier machine, and their figures for redis and the fleet are probably noise. In one last run, all five together took nginx from 90.9 to 84.4 ns an event, redis from 71.3 to 68.5,
the fleet from 64.7 to 61.1 and grpc from 159.7 to 155.7. That is a small part of what was lost.

Three more were measured together, moved nothing by more than 2% either way, and were dropped: counting a hop's actors once for all its packed segments, inlining the making of
segments, and fetching threads ahead in the upkeep. ThinLTO was not measured, since the machine's `llvm-ar` 14 cannot read what clang 19 writes.

## Decoding and applying markers: how far they can go

### The method

Builds ran at the same time on one CPU of a 32-vCPU AMD EPYC VM, at a load of 70 to 110, over the first 10 s of five real recordings. Two copies of one build differed by up to 2%.
Times are for the whole of `Slicer::Push`, of which decoding, the rules and upkeep were about 63%. Instructions are from cachegrind on the nginx recording, less those of `rep` copies, which it counts by the byte.

### The roofline

Small loops gave this machine's prices: 0.31 ns a cycle, 12 ns for a wrong jump, and 150 ns for a load that misses the second cache, since the third is shared with other tenants. The core is shared too.
The decoder, which has no branches to miss, ran at 0.14 ns an instruction, and the slicer as a whole at 0.16. Emptying the caches between batches added only 0 to 15%. **So the count of instructions decides, and stalls hardly do.**
We had believed the opposite, and most of the losers below come from that.

| For an event of nginx | Before | After | A floor for this design |
|---|--:|--:|--:|
| Unpacking columns with zstd, and the batch's checksum | 39 | 28 | 25 |
| Making markers from columns | 125 | 66 | 45 |
| The loop over markers, with each event's checksum and tally and the rules that are inlined there | 120 | 78 | 55 |
| The other rules, filing and upkeep | 265 | 225 | 110 |
| Instructions | 550 | 395 | 235 |

The floor is an estimate: some 25 loads and stores to decode a row, 14 instructions for a checksum, and for the rules a guess that half of their tests could be known in advance. At this machine's price it is 35 ns, and on a core of its own
about 22. So the aim of 25 to 30 ns for both was the floor itself, and we are at 60% of its speed. The rest is some forty functions of 40 to 400 instructions a call, and none has a twentieth of the time.

### What each change gained

| Change | nginx | postgres | redis | haproxy | grpc |
|---|--:|--:|--:|--:|--:|
| Lists that never branch on where they are; no test for an empty `Ref`; common rules inlined, with one checksum for a marker that has no run; varints read from the back; a cache of ids that grows | -4.8% | -2.4% | -5.3% | -2.9% | -8.5% |
| Markers decoded 1,200 at a time, in short loops; sweeps that fetch ahead and skip dormant sockets | -0.6% | -2.4% | -0.2% | -2.7% | -0.8% |
| Short ways for a whole turn's frame, a single arrival, a single candidate, and a carrier with nothing new | -2.1% | -1.4% | -3.9% | -3.3% | -4.0% |
| [Companions](../collector/batch-encoding.md#companions) | -4.9% | -4.4% | -6.2% | -2.8% | -1.5% |
| One jump by type on a carrier, and timelines fetched before they are cut | | | | | -1.4% |
| All, in one more run | 129.4 to 111.5 ns | 75.3 to 65.6 | 116.7 to 97.2 | 98.8 to 83.2 | 147.3 to 123.7 |

Against 8640135, over the whole 15 s, the five gained 12, 11, 16, 10 and 14% with batches of version 4, and 8, 8, 11, 8 and 13% with version 3. That leaves decoding, the rules and upkeep at about 65 ns of nginx's 110 on this busy machine.

Every digest stayed the same for the same batches, on eleven recordings. The same events in version 4 can give other bytes, because hops are filed after every 256 rows, and rows now hold more. With that early filing off, both versions had one digest on all five.

`absl::InlinedVector` keeps its size and a tag in one word, and tests the tag at every access. `SmallVector` pays 8 bytes for a pointer instead.

### What lost

| Try | Result |
|---|---|
| One loop for all of decoding | 40 fewer instructions and the same time. The store of a predicted position has its address last, and the next row's loads waited for it |
| Fetching a batch's threads and sockets as it begins | -6% to +3%, with no pattern |
| Fetching the object of the sixth marker ahead | -1% to +5% |
| Finding the next marker's thread and rule before applying this one | Within 2% |
| Huge pages for the heap | -5% on haproxy, and within 2% on the others |
| `-O2` with the usual inlining | +3 to +4% |
| ThinLTO | -1%; with a threshold of 1000 across files, -1 to -4%. Not worth a longer link for every test |
| ThinLTO with a profile from three of the recordings, before all the changes above | -10% and -5% on the other two. It needs real recordings in the build, and compiles the hot libraries twice after every edit. It is the largest step left |

Three were dropped on paper. Peeking from an entry at its exit would save 3 instructions an event, since each event still needs its own checksum. A second set of rules for the plain exchange might save 80, but every mend of a rule would have to be made twice;
`TakeWholeTurn` instead has the compiler specialise the one set, and a test compares the two. And a list of the threads that stirred would spare the upkeep 3% on grpc, but any rule that forgot the list would make a restored slicer differ.

## What 0.4.0 looked at and left

On calm nginx no source line has 2% of the samples, and only three have 1%. Decoding is 12%, the rules 49%, and walking and packing 31%. Halving that needs hops that are not walked at all, and
[sampling them](paths-in-a-backlog.md) made single requests too rough. What remained was [the compiler](../product/compiler-options.md#a-profile-after-all).

| Looked at | Found |
|---|---|
| Checkpoints, one each 10 s | 3 to 8 ms with zstd for a busy nginx, which is 2% of slicing it. For Go they take 50 ms and 8%, since they hold over a second's goroutines. Half is zstd. Not changed |
| The simulated fleet's inert events | They already come in runs that cost one addition. Its profile is that of the real recordings: hops, wakes and futexes |
| The likelihood model | About a third of `node_to_node_http2`, and 3% of a starved HAProxy, which it had been blamed for. Not changed |
| Fields, functions and rules that nothing reads | A search by name found none |
