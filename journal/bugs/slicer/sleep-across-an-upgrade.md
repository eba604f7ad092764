# An idle worker seemed busy after an upgrade

**Problem.** The witness's `upgrade`, seed 1, had one final request of 3,981 that differed from both releases' `--input`, with the same id, latency and events.

**How we found it.** The history keeps only a hash. Guessing at doubts, evidence and kinds until the hash fitted found nothing, so we decoded the stored graph.
One row differed: 9.7 µs of `queue` for a worker named that worker as its holder, in `futex`. So it said that the worker was blocked in earlier work, when it was idle.
The run's own checkpoint, from 0.26 s before the request, gave the same row offline.

**Cause.** It was no habit or count, as we had thought. A sleep is known to be for work only when a dispatcher's wake ends it, and `Reclassify` then finds it by `retry_since`.
The carry lacks that time, so no sleep that spanned the checkpoint was reclassified. The rules for timeouts, convoys and deadlocks read the same time.

| Option | Why not, or why |
|---|---|
| Add the field to the carry, and read it from each old layout | Three readers change, and a thread at rest would need it rounded like its other times |
| Let `Reclassify` search the timeline | The other rules would still read 0 |
| **Take it from the carried timeline, once** | It is the start of the last sleep, which every release stored |

## Measured

We built 0.3.0's slicer, and had it save 170 checkpoints of each of the run's six simulated hosts. From each we sliced 4 s, and compared every hop with an unbroken run's:
doubts other than `carried`, the numbers of events, workers and calls, and time by kind, thread, holder and system call, with `lock` taken as `wait`.

| | Take-overs with a hop that differs, of 1,020 |
|---|---|
| Before | 96 |
| After | 2 |

`Carry.AWorkerThatSleptThroughAnUpgradeWasIdle` fails without the change.

## What is left

- In those two, two hops that were open at the checkpoint are `ambiguous` as well as `carried`. Their time and events are the same.
  From reading the code, a job's edge is not carried, so its later calls count as guesses. To assume that it was proven would hide real guesses. To carry it would change the format, and was not tried.
- This release's own carry keeps 32 spans of a thread, where 0.3.0's checkpoint has them all. So at the next upgrade many `carried` hops will have some time of `unknown` kind.
  That is meant, but the witness does not yet allow it.
