# Marking the rivals that the model is sure of

## The problem

Erlang, Java's gRPC and Python's executors had requests that were `complete` and wrong. We listed each such hop with its neighbours, on 310 recordings with 1.3 million callers' hops. The machine's load was 10 to 200.

| Cause | What was done |
|---|---|
| Erlang connects as it accepts. That connect counted as some request's call, and the call that was later written there was no guess, so no count was checked | Only calls with bytes count, and a first write is a guess too |
| A miscount marked one request, but a mistake moves calls along a whole burst | It marks all that have a guessed call within its time. One count replaces two |
| Two workers called within microseconds, and the model took their order for evidence | Both requests are marked, unless the answers then came well apart in the same order |
| Node.js answers streams in batches. A reply whose answer was the newest input passed for bearing its guess out | On a stream only the oldest does. `lock_behind_http2` went from 10 wrong to none |

Hops that were wrong with no doubt fell from 179 to 91, and doubts from 34,095 to 32,057. On 129 runs of a later seed, they fell from 68 to 51 and from 3,316 to 2,424.
There `node_varies_its_calls`, which is exact, gained 35 needless doubts in 2,000, and `netty_calls_on_any_loop` has 15 more wrong hops, but 5 fewer that are unmarked.

## What failed

| Tried | Result |
|---|---|
| Races in any pool, not only where the model decides | 1,800 needless doubts in each run of `pool_hands_back_saturated`, and 180 in `futures_saturated` |
| Leave a connect that came first to any later request with no call | 9 fewer wrong on Erlang, and 16 more in `asyncio_fan_out` |
| Any count that four requests in a row agree on is the usual one | 418 doubts in `node_varies_its_calls`, where that happens by chance. Now only a process's first 24 requests are judged so |
| A miscount marks its rivals on plain loops and threads too | Up to 2.6 points of doubts on Puma and Node.js, for one wrong hop |
| A process is young for 8 counts, not until those requests have ended | In a crowd at the start, the usual number was learnt to be 0 |
| Learn only from contested requests | A calm process was still young a minute after an upgrade |

Two requests that give an executor their tasks out of turn still swap calls unmarked. No event shows a task being queued.

## A download

It took each loose call whose answer came just as it wrote. Now a reply that has gone on with no call takes none once its loop has served others. That alone failed 2 runs in 10, where the first call came before the pace showed.
So a reply that goes on by the clock stops taking calls in any case, and gives its early ones back after a second. Ten runs of ten then passed.
The price is that an export which is paced by a timer, on a busy loop, loses the calls that follow a write with none, unless the collector names them.

## Attempts that fail

A worker that tests its connection with a poll passes for a loop with a timer. When its connects timed out, the model saw no calls, learnt that requests make none, and left the next ones to nobody. The verdict was a sleep.
A connect that is given up now counts as a call, and a thread with one request and no timer of its own keeps its calls. A login that is turned down is a refused call.

## With fewer facts

Before 0.3.0 a FIN that came before the accept had no event. A first request that was read late after a poll, and closed at once, now has the outcome `unknown`. So has one that its server did drop in that way, there and on a Unix socket.

With `--kernel-only`, a port that has had a dialogue too short for TLS is no longer judged by the sizes of a handshake. One whose every connection has those sizes still is.
Both ends must learn that: with the server alone, a callee that had been hidden was listed with no caller.
