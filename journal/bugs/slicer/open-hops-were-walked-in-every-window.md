# A long request's whole path was walked again in every window

**Found by** the outside search for crashes, as a lead: one request that started 20,000 threads in turn took 10 s of CPU. It was also two thirds of what was left of [the hang in Node.js](hung-requests-were-planned-at-every-tick.md).

**Cause.** An open hop is told to the join in every window, with its path. `HopBuilder::Peek` walked that from now back to the hop's start. And every 50 ms, `FindOneWayMessages` searched all of a process's busy workers for each overtaken request.

**Fix.** For a hop of over 16 slices and calls, `path/open_paths.cc` keeps the path up to its last step, in the checkpoint too, and walks only what is new. It starts afresh if the hop has gained or lost an earlier step. The finished hop is still walked whole, so no stored request changes. The workers are sorted once and searched by bisection.

| CPU seconds in `stitch-lab slice`, on a busy VM | Before | Now |
|---|--:|--:|
| 20,000 threads in turn, over 20 s | 0.51 | 0.17 |
| The hang in Node.js, over its control | 6.5 times | 2.3 times |

**What is left.** A window still lists all of an open hop's calls and segments, which the join needs, at about 0.5 µs each. A hop with few steps is walked whole too: 500 waiters of a convoy that then hangs cost 8 µs each in a window, as in 0.6.0. Paths through goroutines, and those on a host with parked virtual threads, are still walked whole.

**Cost.** 48 bytes for each segment of such a hop. What is learnt later of an open hop's early time shows only once the hop ends.

**Test.** `OpenPaths.ALongRequestHasAllOfItsTimeSoFarInEachWindow` checks that the kept path is right. No test measures the saving.
