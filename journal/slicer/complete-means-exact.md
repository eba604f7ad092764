# Why requests were `complete` and wrong

## The problem

Of requests marked `complete`, 99.9% should be exact in each class of the suite. Streams had 99.83% and schedulers 99.86%. Python's thread pools got 70 to 90% of graphs exact,
and a timer's call could join a request that had another trace id.

## Method

The suite's streams, schedulers and loops were recorded once with seed 1, on a 32-core VM at a load of 20 to 100, and every hop that was wrong with no doubt was listed with its time and rules.
Each change was then replayed on the same recordings. Figures count the hops of hosts that make calls.

| Cause | Hops | What was done |
|---|--:|---|
| A cold start. One thread wrote the first calls of 40 waiting gRPC clients. Its hop had too many for the model, and the others had no call to be unsure of | 116 of 200 | A count of calls at filing |
| A process that had begun to move its requests, or an executor, left one request two calls and another none | 20 | The same |
| Two requests that came in one read swapped like calls | The rest | Nothing: no event tells them apart |

## What each change gave

| Change | Result |
|---|---|
| A hop that guesses left with an unusual number of calls is `ambiguous`. So is one with none, or with several beside one with none, until eight such hops have been filed | Wrong with no doubt: streams 154 to 53, schedulers 46 to 30. Doubts rose by 0.1 point |
| The model learns for each endpoint and server whether the collector names its calls | With a poller beside traced Node.js, wrong hops fell from 25 to 2 in 4,000. Beside asyncio's tasks, from 209 to 51 in 6,000, nearly all before the types were learnt |
| A loose call that began before a request is no rival for it. Such a pair had a margin of 0, since the call stayed loose either way | In the same four runs, doubts fell from 2,284 to 237. This was a plain bug, found only because the change above did not lower them |
| A hop with over 32 named calls gives up the few unnamed ones to the same server | Exports of 100 calls had up to 22 of a poller's, and said `complete`. Now none has any |
| A named call is never taken for a job's own long poll, and an unnamed one only on the same connection or a new one | 4 of 4 exports hang in `graphs/exports_hang_beside_a_poller`, where 1 did. That also needed a hang's usual time to be taken from the origin with the latest calm: the database's first seconds, before its caller was traced, made it an entry |
| A request may take a whole chain of loose calls in one trade, and an unseen further call is expected to have the size of the one before | `Mends.CallsOfATimersSizeStayWithTheirRequests`, which 0.3.0's `TakeBackFromTimer` passed. `node_timer_in_place_of_a_call` has 10 wrong hops in 2,389 for 7, all but one marked, and 41 doubts for 55 |
| A loop that passes over many results of its pool has `unclaimed_call` | With a varying number of calls through `to_thread`, wrong with no doubt fell from 448 to 26. A saturated pool gains 47 needless doubts in 7,353 |

Seed 5 was recorded after all of that, at a load of 70 to 90. Of `complete` requests, 32 of 60,455 were wrong in streams (99.95%), and 30 of 40,292 in schedulers (99.93%). No `proven` link was wrong.
The old rules could not be run on those recordings, whose format had changed. Single runs still miss the aim, such as `lock_behind_a_clients_loop` with 14 of 3,591.

## Python's pools: a fact to read

A worker's outermost frames never move, so user space finds the address of one variable, `work_item` of `concurrent.futures` or `future` of AnyIO. From there the walk that already existed goes on, with four more rules:
the item's future, its callbacks, the first of those, and its `destination`. A later thread may get the same thread pointer while its frames are elsewhere, so the entry also has the thread's id.

`uvicorn_lock` and `lock_behind_uvicorn` went from 90.4 and 91.5% exact to 99.2 and 99.4%, with over 95% of links proven. Those are separate recordings, since the collector changed. On CPython 3.11 to 3.14 no proven link was wrong.
What is left comes before the types are learnt, which took up to 0.7 s at a load of 100.

## What failed

| Tried | Result |
|---|---|
| An event from the collector for a call whose trace id no request has | Not built. It covers neither a timer with no id nor tasks, and is wrong for a service that begins a new trace for a third party |
| Doubt every young hop with several calls | 5 to 10 right requests of each run of the payments application, which always makes three |
| No cost for the size of an unseen further call | `asyncio_fan_out` lost 3 exact graphs |
| A timer's size weighs only where there is experience | `Shapes.ACallOfAnotherSizeToTheTimersServerIsTheTimers` failed |
| Look for left-over results at filing | The loop's list had dropped them by then: 448 to 432 |
| One left-over result is enough | 145 needless doubts in `pool_hands_back_saturated`, and 135 with two |
| Doubt all requests that are owed a helper's call and handed out their tasks within 0.5 ms of each other | `python_fan_out` went from 10 wrong with no doubt to none, for 177 doubts in 1,125. `futures_saturated`, with none wrong, got 1,290 in 3,483 |
| A burst of requests with no call counts once against the usual number | No change. The 13 of `lock_behind_erlang` have another cause, which was not found |
