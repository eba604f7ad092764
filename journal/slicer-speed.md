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
