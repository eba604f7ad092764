# Servers that stitch had not seen

## The problem

Every rule was made on the scenarios that grade it, so the suite says little about a server that is new. We wrote 48 incidents and 3 calm runs
on Debian's servers and client libraries that had played no part (`lab/suite/servers.py`), and graded each once before we changed anything for it.
They came in four rounds, and each round met the fixes of those before. The later rounds aimed at what had failed, so they are harder than a fair sample.

## First tries

Seed 301, on a shared 32-CPU machine at a load of 20 to 60. "Right" is the true cause first, with its share within 10 points.

| Round | What | Right | Ranked first |
|---|---|--:|--:|
| 1 | lighttpd, Squid, H2O, Caddy, Tokio, uWSGI, Waitress, Cheroot, Uvicorn, Tomcat, Jetty, Puma, Apache prefork, PgBouncer; table locks, a paused Redis, a full log pipe, a slow name server, SQLite, page faults | 27 of 30 | 29 |
| 2 | Erlang, Java's HTTP client, stunnel; slow commits, a throttled JVM, a blocked access log, dropped connections, repeated queries, a saving Redis | 8 of 9 | 8 |
| 3 | Clients whose I/O another thread does; gRPC for Python | 2 of 6 | 3 |
| 4 | gRPC for Java; Go's HTTP/2 | 2 of 3 | 2 |
| All | | 39 of 48 | 42 |

Servers that keep a request on one thread or one loop were right at once, nearly all with every graph exact. What failed was work that crosses threads.

| Scenario | First try | What was wrong | After, seeds 321 and 322 |
|---|---|---|---|
| Puma, four scenarios | 96.2 to 99.5% exact | A worker that had read its last request itself took the next one's call for a call after that reply | 99.6 to 100% |
| Uvicorn, two | 95.6% exact | The pool's wakes were lost among the interpreter lock's, so stale starts overruled the order of hand-backs | 99.3 to 99.8% |
| stunnel | 99.1% exact | It connects before it reads, so each connection's first call was no request's | 99.97% |
| `cheroot_interpreter_lock` | Share 0.78 | One lock under two kinds; and 0.08 was a real neighbour | 0.98 |
| `lock_behind_uvicorn` | Share 0.89 | The released backlog contended upstream | 0.97 |
| `pages_come_from_disk` | A `wait` | A queue behind a waiting thread could lead only to another wait | 0.94, 0.87 |
| Java's HTTP client, two | A lock on the caller; share 0.86 | A helper with a call out kept every later call | 0.98 to 1.00 |
| Netty as a client | `ipc` on the caller | The links were right, but the walk back followed the loop and skipped the call | 1.00 |
| gRPC for Python, two | The network; a queue. One wrong link was `proven` | A worker's write answered every stream and claimed no call | 0.92 to 1.00 |
| `java_grpc_monitor` | The network | The loop pings after each request, which was taken for the reply | 0.86, still a miss |

## Held out

At 3ce9c4b, on seeds 321 and 322, the true cause was first in 96 of 96 runs and its share right in 92. The 6 calm runs had no culprit.
The misses are in the table, but for one run of `puma_interpreter_lock`: 0.62, with the rest a queue behind a dispatcher that was waiting for the same lock.
That run also had the one wrong `proven` link of 520,089. A hand-over of the interpreter's lock had been taken for a task's return. Such a wake now proves nothing.
The older scenarios kept their figures on the same recordings, and the slicer runs 0 to 0.3% more instructions (callgrind, three recordings, at 38b69b6).

gRPC's graphs stay poor, at 29 to 59% exact, though the grader cannot follow overlapping exchanges either. On five earlier seeds, `lock_behind_grpc`
missed its share in four (0.79 to 0.89). In the case that we read, a thread of the library wrote replies for the workers.

## Choices

- **Pings by size.** Our first rule took any 17 bytes each way for a ping. Pipelined Redis has such messages, and fell from 54% exact to 33%.
  A message shorter than a frame's header now rules pings out.
- **The order of starts.** Dropping the check gave Uvicorn 99.6%, but the saturated pool fell from 100% to 99.91%. Always using the calls' times gave 99.6 to 99.9% and 99.97%.
  Using them only where a start was not seen gave 99.8% and 100%.
- **Which stream a worker answers.** The oldest would spread one slow request over all that follow it. So a woken worker takes the newest, and only a busy one the oldest.
- **A loop's wake as a hint.** It took the Java monitor behind gRPC from 0.84, 0.45 and a wrong cause to 0.97, 0.97 and 0.86, but exact graphs fell by 8 to 10 points. We kept the verdicts.
- **The crowd on other hosts** is counted with a stall up to an eighth of it. That moves shares and no ranks, and it hides a small unrelated queue under `via`.
  One SQLite run had 13%, and we left the limit alone. At first each rise had that limit to itself, so four small ones made a cause of 71% one of 100%.
  They now share it; the figures above are from before that.

## What went wrong

The rule for gRPC's workers first made calm runs worse. Control frames, and requests answered in another's write, stayed open until a worker or the
connection's end took them, and `why` named a hang or a rise of seconds in 3 of 13 runs. Such a request is now dropped unless a worker surely began after it came. That gave none of 13.

Seeds 311 and 312 were meant to be the held-out ones. They gave 87 of 96, with 93 ranked first, and showed those false culprits and a holder hidden by a thread that took
the lock in passing. We mended both, so we drew new seeds.

Some misses were the scenario's, and we changed the scenario. For those met on seed 301, the first try is the one after the change.

- With 16 threads, Puma's workers linger on idle connections, and the queue behind them was several times the injected lock. That became a scenario of its own.
- The first truth for PgBouncer gave a query the time of the transaction before it.
- On seed 312, Apache's clients queued for new children from the start, and their own p99 was 604 ms. It now gets 3 s to load.
- On seeds 311 and 312, Ruby's threads slept for tens of milliseconds in `socket` and `accept4`, in the first burst. We took that for the table of descriptors growing, and the service now grows it at its start.
- A limit of 50 reads a second did not slow the page faults at all.

## Before these rounds

PHP-FPM and Netty were tried first, and we kept no figures of those tries. They led to these rules (ffab93e, 8bee39c):

| What happened | Now |
|---|---|
| PHP-FPM reads a request's last record after its reply. That began a second hop, which split slow requests and on kept connections took the next one's place | A request's unread end is dropped |
| A wait for an outer lock was partly handed to that same lock's hand-overs, and from there to a CPU | What a lock's holder waits for is never that lock |
| A loop that waited for its saturated pool was said to wait for another tier, and requests behind a worker's timed-out poll to be sleeping | The pool, or that worker, is blamed for the queue |
