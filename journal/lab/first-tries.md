# First tries on an independent estate

## Why

The first release ranked the true cause first in 192 of 192 of its own scenarios, and in 4 of 16 on an estate that someone else built. A suite that shaped the rules cannot measure them.
So a model that had read neither the rules nor the suite built `lab/firsts`: 15 hosts and 40 incidents after public reports, with each truth and grade fixed in code before `why` was asked. Each incident ran once,
on an idle machine of eight cores.

Both rounds share the estate, and only wording was mended between them. So they are two samples of one product, and not a before and after.

| Round | Commit | Right | Vague | Wrong | Void | CPU incidents with the right function |
|---|---|--:|--:|--:|--:|---|
| 1 | 6ae3246 | 13 | 6 | 0 | 1 | 3 of 5 |
| 2 | fce34c8 | 13 | 4 | 1 | 2 | 3 of 4 |

## What was not right

| Incident | It said | What we think is missing |
|---|---|---|
| `n-plus-one`, **wrong** | The proxy "waiting for 127.0.1.8:9008, with no known cause", though it added "orders making 80 calls to db a request, was 1" | The server was so overloaded that requests had no hop there yet. A wait for a traced server that has not read should go to that server's queue |
| `quadratic-dedupe` | A wait for a CPU first, then CPU in `main.quote` | The culprit is probably inlined, so its caller was named. Go's table of inlined calls is not read |
| `regex-backtracking` | CPU on the right host, with no function | The recursion is probably deeper than the 8 KiB that are copied |
| `regex-per-request` | A wait in `main.price`, then for a CPU | Under overload the function that took the CPU is a holder, and is lost among many |
| `json-snapshot` | CPU in the right Node.js thread | No function was found |
| `exec-sync` | The right thread "waiting for another thread" | A nested poll that waits for a child is not followed to it |
| `cache-flushed` | The database's CPU, with more calls to the cache | The new calls to the database were not the ones named |
| `slow-dns` | "Untraced peers" | A datagram's peer has no address |
| `container-paused` | A wait for a CPU on the right host | The freezer is not told from the run queue |
| `uv-pool-starved` | A queue behind Node.js's own threads on the CPU | Nothing says that it is another endpoint's work |
| `backup-neighbour` | A wait for a CPU on the right host | Several neighbours share the blame, so none is named |

These explanations come from the sentences alone; the recordings were not studied.

Round 1 also said that a migration held a lock "because of a process that has just started". That was true of the process, and no cause. The sentence now says "in".

## A second estate: rounds 3 and 4

Before round 3 we mended most of the table above ([crowds and counts](../answers/crowds-and-counts.md), [stacks](../collector/stacks.md)), and the shop's recordings then gave 22 right of 23. That says nothing of new incidents, so
[another estate](ticket-seller-estate.md) was built, with round 4 kept out of sight until the end.

| Round | Commit | Right | Vague | Wrong | CPU incidents with the right function |
|---|---|--:|--:|--:|---|
| 3 | 3a19354 | 15 | 6 | 1 | 4 of 5 |
| 4 | d8eb0ef | 15 | 8 | 1 | 6 of 6 |

Round 3 ran when only part of that mending was in. Its seven misses were a full channel, a replica's sync, a stopped world ([following](../slicer/following.md)), a proxy's limit, a run queue behind the tier's own work,
a cache's waiting list and a dead back end. Each got a mend, and then named its cause when asked again or rerun. One of six calm runs named a cause for 4 ms.

**Round 4 was no better.** We had expected sixteen mends to lift a fresh set. They did lift the kind that they shared, native code on the CPU, and the rest of the misses were new again:

| Incident | It said | What we think is missing |
|---|---|---|
| `mtu-black-hole`, **wrong** | The proxy "waiting for another thread in tcp_connect_server", with two doubts | The slowest requests had no call at all. The proxy's failed attempts are not tied to them |
| `bulk-jobs`, `process-per-job` | Two thirds Redis "waiting for input", one third the worker on the CPU | Only the last job of a worker's backlog is followed through the list |
| `blocked-loop` | The right loop, "behind threads that were waiting for a peer" | The untraced peer is not named through a queue |
| `batch-linger` | A queue and the interpreter's lock, on the right host | The batch's timer is not reached |
| `single-helper` | The right proxy making more calls to itself, which sleep | It tells the count, and not the one helper that all wait for |
| `crash-loop` | The caller sleeping between tries, and failing | That the callee died is not said |
| `stylesheet-per-request`, `major-gc` | A lock on the right host, held by threads on the CPU | No function: the JVM's were not published, and Ruby's collector is not known to us |

Only the first row's recording was opened. Four rounds at 63 to 72% suggest that a rule for each kind does not converge, and that the next step is fewer, more general facts.
The first two rows and the third have one root: a wait that stands for a *series* of other requests' waits is explained by one of them.

Calm traffic at 119d46c was nine runs of 800 s: 486 of 711 answers had no rise, and the other 225 had one that the clients had seen too.

## An outside round, for 0.3.0

An outside check built 16 incidents on nine hosts of nginx, gunicorn, php-fpm, Node.js, Go, PostgreSQL, MariaDB and Redis, without reading the rules. Each had its truth written first, and was graded once, by a bare `why` on its recordings.
Nine were right, six had only the right place, and one was wrong. Five calm runs had no rise.

| Missed | It said | Since then |
|---|---|---|
| A backup's lock, still held (**wrong**), and a stopped server | The proxy waiting, "with no known cause" | [Mended](../bugs/answers/recording-ends-in-a-hang.md): both recordings now name it |
| Redis, PostgreSQL or php-fpm is down, or an untraced bank answers 503 | "The errors begin in" their caller | Open. A call that is refused leaves no hop, and an untraced peer has none |
| Packets to a service are dropped | 43% its caller "sleeping in poll", and then the service's address | Open |
