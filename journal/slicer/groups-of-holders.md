# Groups of holders

A request in a convoy waits behind hundreds of threads, each for a moment. Naming them all made the cost of a lock [grow with the square of its waiters](../bugs/slicer/convoy-cost-the-square-of-its-waiters.md).

## The design

`path/groups.h` runs last, as a hop is packed, so no rule of the path sees a group that it made. It does nothing to a hop with up to 32 held segments.

- A thread is *light* if it has at most a 32nd of the held time of each lock, and of each kind of wait. The base is the held time and not the hop's, so the holder of a short wait beside a long one keeps its name.
- Light threads of one process and one name become a group with that name, and no `tid` or `task`. Single-threaded processes of one name become a group with no `pid` either.
- A group that is itself light joins the one with no name. If it took the CPU from another process, it first joins a group for its own process, since `why` names such neighbours by that.
- Kinds, locks, leads, reasons and stacks stay as they are. So does the latest segment, by which an open hop is known.

Groups live for one path, so no checkpoint has them, and the format of hops is unchanged: answers already read a missing `tid` as "several". `FindBlocker` found the holders' endpoint by their tids. For a group it first took the requests that waited for the same lock, which [blamed the victims](../bugs/slicer/convoy-blamed-its-victims.md). It now follows a few light holders that are drawn at random and keep their tids.

`path/convoys.cc` sums a mutex's spans by the holder's name and state, if a wait has over 128 of them. It also counts each thread's time in 1,024 buckets. A collision can only make a thread seem heavier, so none of over a 32nd is missed, even one that takes the lock for a moment again and again. Heavy holders, and holders whose own waits must be followed, are then explained one by one as before.

## Results

A recording of 36,000 requests by 500 threads on one mutex, and a control with as many requests and no lock. CPU times are from a busy 32-vCPU VM, and uncertain by a quarter.

| | 0.6.0 | Now | Control |
|---|--:|--:|--:|
| `stitch audit --input`, CPU seconds | 34 | 1.1 | 0.3 |
| The same, microseconds an event | 36 | 1.2 | 0.5 |
| Three stitchers with six other hosts, cores | 3, with no quota | 0.31 | 0.12 |
| The largest of those, MB | 1,000 | 116 | 77 |

The verdict on the recording is the same to the letter, and so are the corpus's scores. Of 263,442 requests in those two recordings and the corpus, one has a different time by tier: by 1 ns, from rounding in the join.

## What was rejected

- **Groups by the stem of a name, such as `worker-*`,** as in an earlier prototype. `why` names a holder that has three times as much as the next name. A long hold leaves a convoy behind, whose stem would then outweigh the culprit. The prototype also copied one member's task id, so a group read as one goroutine.
- **Sampling the lock's timeline.** It is cheaper, but can miss a thread with many short holds.
- **Running sums for each lock,** as for queues. Exact times for heavy threads would need a column for each thread, which is the same work again.

## What is left

The loop still reads up to 2,048 spans a hop, for about 13 µs. Convoys that are found by their chains of wakers, as Java's are, and holders that make calls under the lock, get the groups but not the loop. Their walk is bounded by the same 2,048 steps, at about ten times the cost.
