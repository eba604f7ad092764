# The slicer's rules in full

[The manual](../../docs/design/slicer.md) gives the outline. These are the rules with their thresholds. [Whose request](whose-request.md), [who held it](who-held-it.md)
and [assigning calls](assigning-calls.md) say how they came about. [Connections' states](ends-of-connections.md) have since replaced those for closes and feeds.

## Hops and calls

| | Begins | Ends |
|---|---|---|
| Hop | When its first byte reached an accepted socket, read or not | On entry to its last write, or when that write last got a CPU if it blocked |
| Call | On entry to `connect` or to its first write | When the last of the answer arrived, or when the caller gave up |

Each connection has one framer, by what the collector's [frames](../../docs/support.md#protocols) show.

| Framer | A hop or a call is | For |
|---|---|---|
| Turns | Each change from reading to writing and back. A transaction of three exchanges is three calls. | Any connection, until frames show more |
| Pipelined | The nth request and the nth reply | HTTP/1, PostgreSQL and Redis, once a request begins before the last has its reply |
| Streams | One stream, with all its messages | HTTP/2 and gRPC |
| Push | Nothing | WebSocket, subscriptions, replication, NATS |

A turn closes at the next request, at `close`, or after 100 ms of quiet. It stays open for up to 2 s while the thread that
read it is still busy with it. A process that has been seen to pause within a reply gets a longer quiet time, up to 750 ms.

A request needs evidence: a reply, or a client that waits for one.

| Case | Treatment |
|---|---|
| A greeting, handshake, login, ping or goodbye | No request. A caller's set-up is part of its first call. |
| A request that is never answered | A hang: a hop flagged `no_reply`, which lasts until its connection closes or its stream is cancelled. A stream whose client is still sending is no hang. |
| A reply that goes on for over 10 s, on a stream or in small writes | A subscription. Its request ended when the reply began. |
| A message that needs no reply | Told by its reader waiting for more on that connection, or answering a later request, while no call is out for it and no worker can be holding it. It ends with the last work done for it, and is unmatched as `no_reply` if that was under 10 ms and made no call. A reply that does come, as to a long poll, keeps it whole. |
| A request that is answered before it is read in full, as by PHP-FPM | Its rest is no new request. |
| A new connection that waits for a busy thread, or that is opened before the request is read | The call begins at its first write. |
| A call made for no request | Not reported, so its callee is a root. |
| Lost events or frames | Hops that they touch are flagged and prove nothing. A gap's time is `unknown`. |

### With no frames

These guesses serve `--kernel-only`, other protocols, and TLS whose plaintext is not seen.

| Case | Treatment |
|---|---|
| A TLS handshake under `--kernel-only` | Told by the sizes of its first three flights. Other handshakes, and logins, count as requests. |
| A goodbye | Under 1 KiB that the client's `close` follows within 10 ms. |
| A connection that only ever carries input | A stream, not a hang. After a message of under 1 KiB, input that comes 300 ms later is another request. |
| A server that pushes | Told by three writes with no hop open, or by a reply that trickles for over 1 s. A write there answers only what was just read or worked on. |
| Exchanges overlap | Told by a request that arrives before the last reply, by small messages that pile up unread, or by two workers that answer one request. Each arrival is then a request, and each write answers those that are due. Messages of 17 bytes are HTTP/2's pings. The hops are `unsplit`. |

An `unsplit` hop keeps its time with the right tier and host, but its graph is often wrong in detail, and is never `complete`.
If only one end has frames, the other's hops still find a caller by their bytes, so they are no new requests.

## Whose call is it

The rules for event loops below are those of 0.3.0. [One model](one-linker.md) has replaced them.

Going forward the slicer guesses. A reply names its request, so going backward from the reply the guess is confirmed or
mended. Each step names its rule and its number of candidates (`work/edge.h`). A link is `proven` only if every step came from a rule that can prove and
had one candidate. Any other is `inferred`.

| Server | Rule | Evidence |
|---|---|---|
| Thread or process per connection | What the thread does between the read and the reply. | proven |
| Pool whose worker slept, or read a pipe, before the job | What the worker did since then belongs to the socket that it writes. | proven |
| Saturated pool, or one that may have dropped or batched requests | The same, since the worker's last reply. Nothing marks where the job began. | inferred |
| Pool that has done a job with no reply in the last minute | The same. A worker that was not woken for the request keeps the usual number of its last calls. | inferred; `unsplit` if any were left out |
| Thread that replies twice in a row | The first request keeps the usual number of calls, and the second takes the rest. | inferred |
| Pool whose workers also read requests, as Puma's | A call right after a reply is left for the next reply to claim, if a dispatcher has a request waiting. | inferred |
| Event loop with one request in hand | A call that follows the read in the loop's usual way, after a poll that found one descriptor ready and whose timeout has not run out. No timer can then be due. | proven |
| The same, where a timer may be due or more was ready | The same call. | inferred |
| Any thread whose poll timed out, with no input since | A timer made the call, for a request or for none. | inferred |
| Event loop with a timer | An unusual call, made when the timer may be due, to the server that it last called with no request in hand, is for no request, unless a reply follows from it. A usual one is given back if the reply does not follow its answer as usual. | inferred |
| Event loop with several | Of the inputs that are due by the loop's pace, the one whose request's next call usually has this server and size, or else the oldest. Then the answer that precedes the reply. | inferred |
| A loop's call that fits no request and no timer | The first reply that may lack a call takes it. | inferred; `unsplit` for all that may lack one |
| Worker that hands its result back | The order of hand-backs. Where two overlap: the calls' sizes, or the order of starts if that has the wider margin. A worker whose start was not seen began with its call. | inferred |
| Executors and futures | The wake that starts a task, the wake that returns it, the order in which requests began to wait, and the usual number, servers and size of their calls. | inferred |
| Child processes, and workers behind pipes or socket pairs | The fork, or the bytes. | inferred |
| Goroutines | [What their runtime tells](../../docs/support.md#languages). | proven, or for pools inferred |
| Requests that move between threads unseen: Go without probes, Tokio, Erlang, Netty, staged pipelines, Java's HTTP client | Order, count and size across the whole process. A worker that a loop wakes right after a read keeps that request. | inferred, `unsplit` |
| io_uring | As an event loop. | inferred, `unsplit` |

A loop's **pace** is how many polls pass between an input and the call or reply that it leads to: none in nginx, two or more
in asyncio. It is learnt for each process and endpoint from outputs that had one candidate, and so are the other habits above.
Most wrong links fall in a process's first 100 ms of load, before they are known.

A process is taken to move its requests if answers are read by another thread than the one that called, or if its replies keep coming with no call
although a chain of wakes leads through one. After one such reply, nothing in it is proven for 60 s.

In such a process, and in one with streams or a pipeline, the rules above give only a first guess. Every 50 ms all the calls
of the requests in hand are assigned anew, together, in the way that is likeliest by that process's own past: which step follows
which, how soon, in what order, on which thread and after whose wake. These links are `inferred`.

## Where the time went

The path is walked back from the reply. Of calls made at once, the one whose answer came last is on it. A long wait is then [followed](../../docs/design/slicer.md) to what ended it.

| Kind | The thread was | Holder |
|---|---|---|
| `cpu` | running | |
| `runqueue` | runnable | Each thread that had the CPU meanwhile, if the wait was 100 µs or more |
| `throttled` | stopped by its cgroup's quota | |
| `disk` | in uninterruptible sleep, a sync or a file's I/O | |
| `sleep` | in a sleep, or a wait that timed out, with the request in hand | |
| `lock` | waiting for a lock: see below | Each thread that held it, and what that thread did |
| `wait` | on a condition variable, future or semaphore | The thread that ended the wait, and what it did |
| `wait` | idle, while a background thread had stopped the one that hands out requests, as in a collector's pause | The background thread |
| `ipc` | waiting for a pipe or a child that did no work for this hop | The waker |
| `queue` | busy with something else, while the request or an answer waited | That thread, and what it did |
| `queue` | a loop that had sent the request to its pool | The worker that woke it, and what that did |
| `wait` | idle in a poll or a read, with the request put aside or its input yet to come | |
| `external` | waiting for a datagram | |
| `network` | waiting for a call, or for bytes to leave its socket | |
| `unknown` | not seen | |

| Lock | Told by | Holder | Name |
|---|---|---|---|
| Mutex, read-write lock | The futex word's value | Each stretch between two releases goes to the thread that ended it | Address and symbol |
| Semaphore used as a lock, Python's interpreter lock | The thread last let through is the next to post: twice with no exception, or eight times mostly | The same | Address |
| Java monitor, `ReentrantLock` | A convoy on words that each belong to one sleeper | The chain of wakers | None: the address names the sleeper |
| PostgreSQL row or table lock | A poll that a signal ends | The chain of wakers | None |
| File lock | The system call | The chain of wakers | The file |

A convoy is a pool's, and so a `wait`, if several threads were inside at once. Any of these shows it:

- One thread lets three requests through at once.
- A thread that has passed its turn on makes a call, and then lets a second of the same sleepers through. If a background thread began that
  convoy, its convoys of the next 10 s count too.
- Three threads each let a sleeper through after calls that overlapped.

Where one holder has both a `wait` and a `lock` with no address, `why` gives both the kind of the larger.

A newcomer may take a lock or a pooled connection while it is being handed on, and the chain of wakers then leads to a thread that was idle. The chain goes on
from the hand-over that it got in the way of, or else names nobody.

A holder that is inside a sync is said to be on `disk` for all of that call. A waiter's repeated sleeps are one wait. While a mutex is free and its next holder has yet to run, the wait is `lock` with no
holder and `doing: runqueue`. A woken waiter that gets no CPU for over 1 ms is in `runqueue` instead.

A hop that has been open for 500 ms, and may still be worked on, is reported in each window with its current wait. A mutex that is never released is given to the
thread that last got it, or to the owner that glibc stored in it; a file lock, to the last thread that took it.

## Limits are constants

So output never depends on the node that made it, and a checkpoint and restore change no byte of it. A window is written 150 to 200 ms of stream time
after its end, and a hop that closes later is filed in the next one.
