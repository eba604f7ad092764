# What each proving rule does once its request is over

Each rule was read for a reply, a time-out, a client's leaving and a reused connection. Those marked * also ran in the generated plans.

| Rule | After the request | Finding |
|---|---|---|
| Sequence, pool turn, reply * | A proof needs an answer before a reply that follows from it | Holds. A client's leaving stops a pool's proofs for 5 s |
| Pipe | A message for a request that is over is dropped | Holds, but for the first [race on a pipe](../collector/racing-writers.md) (K38) |
| Go's runtime * | A goroutine keeps the request itself | [A handler moved on too soon](../bugs/slicer/go-handler-goes-on.md). Mended |
| Task * | It names only a connection | [Three kinds of task passed for its server](../bugs/collector/task-with-the-reader-is-proven.md). Mended |
| nginx's pointers | They name only a connection, but nginx reads no further request there while one has work | Holds, by reading and by `nginx_refreshes_its_cache` |
| Unique id | An id is kept for 2 s after its reply | Open, by reading: later work, or that of a request older than the collector, is proven for a sibling with the same trace id |

**A job in mid-request (K26) cannot be mended.** A thread that flushes metrics by the clock makes the same system calls as one that has a rare miss of its cache. The expected failure for goroutines has exactly the events of a child that makes two calls for its request. To pass it, no call of a child could be proven.
