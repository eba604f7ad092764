# Which thread runs a message

**Problem.** A worker's fetch, its acknowledgement and its work may be on three threads or processes, in any order. Celery fetches ahead, acknowledges before it runs, and pickles the message for a child.

**Decision.** A job begins on the thread that read its message, and moves only if that thread makes no call for it. Facts move it where there are any, and order only where there are none.

| Worker | What moves the job | Why not something simpler |
|---|---|---|
| Prefork | A write to a pipe that repeats one of the message's ids | Order alone was off by one for all 60 jobs of a run, after one hand-over that came before the pipe was watched |
| Threads, goroutines | The fetcher wakes or starts one | |
| amqp091-go, with a goroutine in between | The acknowledgement names the thread. From then on its messages wait in a line, and each such thread takes the next | Following wakes made jobs of 0.1 ms on the goroutine in between, and marked some `complete` |
| An event loop with several consumers | Nothing. The job ends with its last call | Ending the job in hand at the next fetch cut 12 of 60 short |

A thread with one job in hand is given its calls directly. The model for requests took RQ's calls away, since a forked child serves no request, and the reply to an `XACK` led the next job's call astray.

## Measured

`lab/queues`, play `steady`: 61 jobs, of which 40 come in a burst that fills three workers. The machine had a load of 2 to 3 for each CPU. Each row is one run, and the first job is not graded. Every run had 61 jobs, and no job that was told apart had a wrong producer, or a wait or bounds outside the grader's limits, but as noted.

| Shape | Producer `proven` | Not told apart | Note |
|---|--:|--:|---|
| `list_inline`, `stream_batches`, `sidekiq`, `amqp_inline`, `amqp_go`, `amqp_celery` | 60 | 0 | |
| `go_each`, `go_pool` | 60 | 0 | In some runs a pool goroutine's first job ends at its hand-over |
| `celery`, `celery_late`, `rq` | 40, 43, 7 | 0 | The rest are `inferred`, because the shop's own call is |
| `list_processes` | 0 | 3 | Its messages have no ids |
| `stream_threads`, `list_threads`, `list_tasks` | 56, 55, 24 | 4, 4, 36 | `list_threads` gave one job's call to another with no doubt |
| `celery_threads` | 18 | 38 | So did this, for two |
| `kafka_inline`, `kafka_native` | 0 | 53, 59 | Nothing marks the records of a batch |

Since then, jobs of a pool that has lately been full have the doubt `ambiguous`. In one more run each, `list_threads`, `celery_threads` and `kafka_native` had no wrong job without a doubt.

Without queues, the slicer runs 0.2% more instructions on a made-up fleet and 0.5% more on MediaWiki. The collector's CPU time under `redis-benchmark -t get` did not rise beyond noise: 2.6 to 3.3 s, against 2.9 to 3.5 s before. With 300,000 pushes and as many pops it went from 3.3 to 4.8 s, and the recording from 4.8 to 11.2 MB.

## A request that waits for its job

A write's trail reached back only to the start of the request in hand. Once workers had requests, a caller that waited behind a backlog was no longer led to the worker: 69% of the rise went to Redis. So a job's writes keep the long trail.
