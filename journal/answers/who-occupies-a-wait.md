# Who occupies a wait

[The second outside round](../lab/outside-round-two.md) had 3 misleading and 6 vague answers in 20. Earlier rounds showed that a rule for each miss does not carry over. So for each we asked which fact the answer lacked, and found six.

## The kinds

| Missing fact | Misses | Where it comes from now |
|---|---|---|
| Whether what a pool's workers did is new | `backup_takes_cpu` | The sums of time held, in `edges.cc` |
| That a flood of calls uses up its callee's CPUs | `cache_misses` | The sums of calls, in `calls.cc` |
| For which request a blocked loop or a lock's holder worked, and what it awaited | `fastapi_blocking_call`, `node_exec_sync`, `php_session_lock`, `logback_blocked_stdout` | Graphs around an example, in `scene.cc` |
| How many calls were out at once | `haproxy_maxconn` | The same |
| Whether connections are new | `django_conn_max_age` | Some graphs of each period, in `reconnects.cc` |
| The library function that the application called | `hikari_leak`, `logback_blocked_stdout` | It was in the stacks all along |

Three plain bugs came up on the way. The slicer took a loop that awaited a child for an idle one, so half of `node_exec_sync` was "waiting to be resumed". Waits for a pool's place were never given a stack. Nor was an endpoint that the baseline lacked.

## Sums or graphs

The three facts from graphs could instead be recorded by the slicer and summed. That would outlive the graphs and reach `incidents`. But it needs a history of each thread's requests, new fields in every hop and summary, and CPU for every request, to serve one question in an incident. It was not built.

Reading graphs costs only when `why` has found a rise. It reads at most 10 windows of one host for a wait, and 16 of each period for connections. The price is that these clauses go when the graphs expire, and that they describe the time around one example. Their cost in a fleet of 600 hosts was not measured. A lock held by a background thread reads nothing, unless that thread awaits a pipe. At first it did, and the simulated `why` took 6 rounds of messages instead of 3.

The slicer already finds pools of connections, but missed HAProxy's limit. It needs every connection to be in use. Counting calls in flight needs no connections at all, so it also found a `ForkJoinPool` of 3 threads, and an asyncio semaphore of 4 whose calls each had a new connection.

## What failed

- **Puma's sleep, first try.** The sleep gave way if requests' own time had tripled and the other waits in the queue had risen. That left `backup_takes_cpu` as it was, and broke `puma_workers_linger`, whose bursts slow requests too.
- **Second try.** It gave way if requests held the workers three times as long, and that filled a tenth of the pool. This mended the first and still broke the second. What tells them apart is whether requests account for the pool's time at all, which `Pool::Occupant::timed` already said.
- **The mean hold of a blocking endpoint** was 41 ms in `node_regex`, since most of its requests are harmless. The time-weighted median is 238 ms.
- **A limit on calls beside a slow callee** was true and beside the point: "16 calls to postgres" under slow commits. It is now told only if the wait itself is the cause.
- **The function of a blocking endpoint** is where its samples are, since a thread is not sampled while it awaits a peer. For libuv's pool that named `json` instead of the hashing. It is now given only for loops, as "seen in".

New connections may be a symptom, since slow calls make a pool grow. They become the cause only if the time before the first operation is most of what the caller got slower by, and calls on kept connections do not have that time too.

## Results

These are the same recordings after the mends, so they are **no longer first tries**. Grades are model-labelled.

| Incident | The first cause now | Grade |
|---|---|---|
| `backup_takes_cpu` | 79% waiting for a CPU, taken by xz | Fixable |
| `cache_misses` | 85% making 0.91 calls to db a request, was 0.02 | Fixable |
| `django_conn_max_age` | 98% opening 1 new connection to db a request, was 0 | Fixable |
| `fastapi_blocking_call` | The event loop blocked by GET /quote, seen in `shipping_quote`, waiting for shipping | Fixable |
| `node_exec_sync` | Waiting for du, while the loop is blocked by GET /system. It names no function | Fixable |
| `haproxy_maxconn` | At a limit of 6 calls to app at a time | Fixable |
| `hikari_leak` | In `HikariDataSource.getConnection`, with nothing given back. It does not find the path that leaks | Fixable, narrowly |
| `php_session_lock` | A file lock held by GET /report, so that GET /products waits | Fixable |
| `logback_blocked_stdout` | The holder in Logback's `Logger.info`, waiting for the process logshipper | Fixable |

The 11 that were fixable still are. The suite's incidents of seed 3801 grade as before: 97 of 110 within 10 points, and 109 ranked first.

Six variants were written after the mends, by their author. Three were right at once: a blocking query and a sleep on a loop, and a call under a Java monitor. In two, a busy machine's other work came first while they were still recording, so the second cause is now examined too. In the sixth a timer ran `execSync`, and the only endpoint was said to hold the worker "as before". Occupants that did not change are no longer named under another cause.

Of three more, a thread pool that one endpoint fills and a pool that has leaked all but one connection were found. The third misled. A handler kept its connection across a call after its last query. No call shows that hold, so the victim was said to have 98% of the pool. Where holds are not timed, an occupant must now meet the cause itself, and otherwise the graphs are asked.

Still open: a sleep of 150 ms on a loop was told as 300 ms at a time. A Node.js server that never has two requests in hand is called one worker, and not a loop.
