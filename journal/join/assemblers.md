# Assemblers that any stitcher can stand in for

**Problem.** [Linking in one place](linking-and-assembly.md) leaves most of the join's work in tasks that follow from the plan alone. They must reach idle stitchers in few messages, survive slow and dead ones, and cost a small cluster nothing.

## Hops that wait past the seal

| Way | Verdict |
|---|---|
| The logs keep a window while any hop of it waits | Every real fleet has some long request, so all records would go to two disks |
| Checkpoints keep only the hops that wait | The cheapest: nothing is written between checkpoints. But a stream would stay on the roster for 60 s after its end, and losing both copies would leave a sealed residue that names hops which nobody has |
| A series of their own, by window | Each is written once, but assemblers must survey for its holders, and repair and expiry get one more kind |
| **They go into the residue** | Written again with each step, as the partitions did. They live and die with their skeletons, and logs, roster and upgrades stay as they were |

The dispatcher holds them, and sends each job the few that it names. A lot is cut down only once half of it has gone, so a hop is copied once on average however long it waits.

## Messages

An assembler asks each owner once for a batch of tasks, not once for each. With 113 tasks and 21 owners, that would have been 2,400 calls a window.
Owners make pushes when asked. We had planned to make them in the slicing job, but it is 400 ns a hop at most, and a stream whose window is linked twice would have had to keep them.

An owner keeps what it has pushed at hand, since a stream may move between the push and the orders. At first that was for 2 s, and new lots were refused when the room was full. Beside a straggler, steps took longer, and failed with
"it no longer has window". Now it is 8 s, and the earliest give way.

| Stitchers' CPU for a request, µs; 3 stitchers, one run each, side by side | nginx | gRPC | A chatty service |
|---|--:|--:|--:|
| Partitions | 28.6 | 50.9 | 928 |
| A linker and assemblers | 29.4 | 49.5 | 928 |

A job on the linker's own node is not encoded, and its parcels pass as pointers.

## Late jobs

A job is given out again after twice the time that recent ones took, plus 150 ms. Both tries store the same blocks, so the first to end wins and the other is cancelled. The loser gets no work for 4 s, doubling to 64.
A quarter of a step's jobs at most are doubled: when more are late, the cause is an owner or the whole cluster, and doubling would feed it. An assembler that reports silent owners may itself be cut off, so the dispatcher asks them first.

In the simulator, with calm answers 1.3 to 1.5 s old at most:

| Fault | Partitions | First version | Now |
|---|--:|--:|--:|
| A stitcher with no streams whose jobs take up to 20 s | 6.1 s | Under a second more than calm | The same |
| The linker's node at a quarter of its speed | | 2.6 s | Under a second more than calm |

The second was not the linking. A step waited for a thread about ten times in a row on that node, mostly for work of under a millisecond, and a job of its own was never given out again. Writing orders on the loop alone left it at 2.8 s.
Then light jobs were encoded there too, and its own jobs doubled like any other; we did not measure those two apart. The simulator charges every job alike, so it overstates the first of them.

With 9 stitchers and 54 simulated hosts, the linker's node took 0.153 cores and the others 0.098 to 0.116. So from five members on, it assembles only as a last resort.

That is not enough under equal quotas. Five stitchers with nine hosts, each held to 70% busy at under a tenth of a core, gave answers 2.8 s old where the partitions gave 2.0: the linker's node was throttled in 84% of
its periods, and the others in 46 to 70%. Its profile is flat. With one of the five at half speed, answers were 18 s old at p99 and final results did not recover. At that size a stream is half of a node, so none can
be moved off the linker. The full size could not be run on our busy machine, whose generator fell up to 72 s behind.

A stitcher gets 13 of the join's messages a window among 8, and 15 among 32.
