# Linking calls by what the program knows

## The problem

Timing cannot tell like requests apart in a loop that holds them back, or whose requests make a varying number of calls. `lab/suite/alike.py` has such servers: 32 clients, messages of one size, and a truth that stitch does not read.
But nginx, asyncio, gevent and the JVM record whose work a call is, and many calls repeat an id of their request.

## Result

Hops with just their own calls, on seed 9 and a busy machine, with the same recordings replayed both ways. Each run includes its cold start. No `proven` link was wrong.

| Server | [The model](../slicer/one-linker.md) alone | With the fact |
|---|--:|--:|
| nginx with `limit_req`, a mirror, or a related path | 100% | 100% |
| With `auth_request`: plain, HTTP/2, 200 clients, no lengths | 98, 98, 91, 26% | 100% |
| With `X-Accel-Redirect`; with a cache that refreshes | 99; 83% | 100% |
| HAProxy's `maxconn`: cookies, a trace id, neither | 99.8, 99.5, 99.3% | 100% |
| HAProxy's `send-proxy` | 1% | 100% |
| Node.js with timers and queues, and `traceparent` | 56% | 100% |
| asyncio and uvloop, under four servers and three clients | 26 to 43% | 98.8 to 99.7% |
| gevent, with children and grandchildren | 67% | 99.4% |
| Virtual threads | 48% | 100% |

On CPython 3.11 to 3.14, 26 of 28 runs had over 99% of their 4,500 calls right, and the others 98.97 and 98.3%. The misses that were looked at came before the collector had learnt the types.

## Choices

**One event for all.** Tasks could have used the steps of goroutines. But without probes only system calls are seen, and no wakes, so a task's timeline would be guesswork. The slicer also ignores a carrier's futexes,
which would lose the interpreter's lock and Java's. So the collector finds the client's connection itself, and sends `kServes`, as it does for nginx.

**Types are learnt on demand.** Scanning the heap for them takes seconds, and misses later imports. Instead the kernel side asks about each type that it meets, and user space answers from that type's own members and keys.
Rules go by attributes' names, so one serves many libraries. The price is a round trip for each step of a walk.

| Hops right under Starlette, HTTPX and uvloop on 3.11, the longest walk | |
|---|--:|
| At first | 57% |
| Polling faster while questions come, asking again if the example object has died, and trusting a task whose client has a request open | 99% |

Those three were made together, and not measured apart. Before them, trust needed a call straight after its request's read, which a saturated loop seldom makes.

**The walk runs at the answer too.** A new task may write before anything awaits it, and uvloop writes outside any task. There it starts from the transport, so nothing is remembered between calls, and no freed task is followed.

**A greenlet's child proves nothing.** It may be a worker that a request happened to start. It counts only if something is linked to its end.

**Content must vary.** A server that is asked for `/` and calls `/` seemed to pass its requests on, and a fifth of them got others' calls. A repeated value now counts toward trust only if it differs from the last.

## What the walks cost

The limit was 2% of the service. `python3 -m lab.overhead.tasks` gave these shares of its samples, in one run each at a load of 70 to 100.

| Service | At first | With no walk at the answer to a linked call | And fewer reads and lookups |
|---|--:|--:|--:|
| aiohttp | 1.9% | | 1.3% |
| Uvicorn and streams | 3.2% | | 2.2% |
| Uvicorn and a pool of threads | 4.2% | | 3.0% |
| Bare streams on uvloop | 8.6% | 4.6% | 3.7% |
| aiohttp on uvloop | 2.6% | | 1.2% |
| Starlette and HTTPX on uvloop | 1.0% | | 0.5% |

The slicer never used the answer's walk once the call's had succeeded. Three services that do next to nothing besides their calls stay over the limit. Half of a walk is reads of single words and a third is lookups of rules,
so reading objects whole and a direct table of rules might take off a third. A budget would keep the limit, and lose links.

We then read each object whole, in 160 bytes, and spared an answer one lookup. It took off a sixth at best. We think that the time is in cache misses on waiting tasks' objects, and not in the calls. Alternating runs, at a load of 110:

| Service | Before | After |
|---|---|---|
| Uvicorn and streams | 1.7% | 1.4, 1.3, 1.8% |
| Uvicorn and a pool of threads | 2.1, 3.1% | 2.4, 2.4, 2.9% |
| Bare streams on uvloop | 3.2, 3.7, 4.4% | 3.1, 3.7% |

Four more runs are left out: they gave under 0.2% or no sample, as when perf misses the programs' names. **Two services stay over the limit.** For bare streams, reads are now half of a walk and lookups 29%, so even free lookups would leave 2.4%, and a direct table of rules was not built.
Nor was remembering a task's connection: Python gives a dead task's address to the next at once, so a link could be wrong and proven. Beside the pool, [reading in blocks](reading-in-blocks.md) took the collector's own share of a 5 s run from 1.5 to 2.3% down to 0.9 to 1.0%.

The collector's own reading took 6.3% beside a pool of threads, and now 1.2%: its search for a greenlet made a system call for each word that was no address. Types were learnt that much later, too, so 68 to 94% of that scenario's graphs had been right, and now 98.6% are.
Naming functions fell from up to 3% to 0.3% for Node.js. We did not change it: samples are now named two dozen at a time, and the earlier figure was from another machine.

### Shorter walks

A walk for bare streams on uvloop had about 26 reads and 13 lookups, and nearly all of its samples were on the first touch of a cache line. So we went for fewer lines.
These are shares of that service in runs of 20,000 requests, two builds at once, on a Xeon VM at a load of 50 to 90. Runs of one build differ by up to 0.4 points.

| Change | Share |
|---|--:|
| Before | 4.6, 5.0% |
| Recent rules in a direct table, each in one line; the dict of running tasks in one or two reads; no lookup of the socket | 4.2, 4.3% |
| That, with 80 bytes of each object read in place of 160 | 4.3% |
| That first change, with the way from a call's socket to its `StreamReader` remembered for a second | 3.8% |
| All three | 2.9% |
| **And the way from a client's reader or transport to its socket, and the thread's description** | 2.6% |

Tasks and futures are still never remembered. What is remembered belongs to one connection until that is closed, and counts only while the kernel's socket is still the same.

**Both services stay over the limit.** On an idle EPYC VM, Uvicorn with streams took 1.7 to 1.8% in the kernel, and 0.5 to 0.7% in the collector over its first 3,000 requests.

The pool of threads went only from 3.1 to 2.7%. Its walk passes objects that the loop has just made on another CPU, and each is new for each call.
The collector's own reading there was mostly one search for greenlets in each new thread, which is now made only if the process has that library.

perf's names of BPF programs were wrong whenever another collector had ended during a run, which was why some runs had no sample. The tool now goes by the address that our own program was given.

### Learning without the polls

The wrong links that were left all lay in a run's first 100 ms. Each question waited for the collector's next poll, 5 ms for a type and 20 for a thread, and a walk needs a dozen in turn.
Questions now have a ring of their own, which wakes the thread that answers them. That also deleted a queue, its lock, and the faster polling.

| Exact graphs, one run each of 3,000 requests | Before | After |
|---|--:|--:|
| Uvicorn and a pool of threads | 98.9% | 99.4% |
| AnyIO's threads | 98.5% | 99.3% |
| Bare streams on uvloop | 99.0% | 99.9% |
| gevent | 99.9% | 100% |

In the first row the share of proven links was 92% in both runs after, and 95% in the one before. We did not find out why.
