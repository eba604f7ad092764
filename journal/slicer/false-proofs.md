# False proofs

## One in 1.4 million

`go_grpc_in_sequence` once put a gRPC call under another request and called that proven. I suspected reused goroutines, colliding handles
and lost probes, and spent my reading there. None was the cause. On a busy machine it came back in five of nine runs, and the events
of the first case showed every probe in place and right.

A call on a shared connection owns the bytes up to the next call. A write's frames follow its exit, so the exit gave the whole write to the
last call, and the first frame took it back. The slicer files hops after every 256 markers. If that fell between the two, and the last call's hop
was just due, the hop left with its neighbour's bytes. The same would have happened for any write whose frames were lost.

| Option | |
|---|---|
| File nothing between an exit and its frames | Ties the rule to how events are fed, and does nothing for lost frames |
| Look ahead for the frames | The same at a batch's end, or when a header is split over two writes |
| **Give a call that is over only the bytes that frames have passed** | Taken. An open call still gets the whole write, since lost frames make it `unsplit` |

The nine runs went from 6 false proofs to none.

## A worker that a request starts

A goroutine inherits its parent's request, and that was a proof. But pools that grow on demand start their workers from whichever request
comes first. No probe sees a job pass through a channel or a slice, and one on `chanrecv` would be hit far too often. What does show is the result: the worker wakes the handler
that waited. That wake looks the same as freeing a pool's connection, so it only takes the proof away. The call moves if the worker had already woken its own
request, or calls again without sleeping, which it could not do had it given its connection away. After a move, no child in that process proves anything for a minute.

net/http's writer made its calls under a job of its own, which could not move with the worker's. It now uses the job of the goroutine that offered the request.

| Scenario, same recordings | Exact before | After | False proofs before | After |
|---|--:|--:|--:|--:|
| `go_workers_on_demand` | 0% | 99.87% | 0 | 0 |
| `go_workers_on_demand_call_http` | 24.4% | 96.7% | 105 | 0 |

The misses that were left had one cause: the job hung under the request that started the worker, and was filed with it before the wake. A known worker's job now begins under no request, which gave 100%.

A job for which nobody waits leaves no wake. If the worker does it before its own request's job, it still passes for that request's.

## The calls of requests that hang

The grader had been taught to skip these, since servers logged a hop only as they replied, and 14 "apparent" false proofs went away. They were real.
Servers now log their open hops when they are stopped, and the load generator its unanswered requests. That showed three faults in `lock_never_released`:

- A worker's `close` names its request as a reply does. When a process dies, all its sockets are closed in the name of its last thread, whose calls went, proven, to the first of them.
- With no reply, a worker's job found no request, and its callees were listed as requests. The hop now takes the job of the worker that was woken for it.
- Once the workers had died, nothing held the requests that others had overtaken, and they were dropped as one-way messages.

The run went from 98.4% exact, with 4 false proofs and 7 requests missing, to 100%.

## MySQL

A goodbye that was read late counted as a hop. Closing a prepared statement is worse, and drivers do it after every query with parameters: it has no reply, so the next
request's hop began with it, and its call went on under the earlier request. The framer reports only such commands and lets the rest take turns. Following results too would mean
copying them, for no gain while clients do not pipeline. With the login reported as set-up, as for PostgreSQL, 9% of the time in `server_speaks_first` became `unknown`, so it stays an exchange.

`commands_with_no_reply` closes a statement after each query. It was 0.3% exact without the framer, and is 100% with it.

On a crowded machine it then fell to 75% once. 8 of 1,598 writes had no entry, so one close seemed to have arrived before the reply that it followed, and the connection passed for a multiplexed one for 30 s.
A connection that has had a command with no reply is no longer judged by that sign. Other protocols with no frames still are, and their graphs are then `unsplit`.
