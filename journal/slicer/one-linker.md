# One model for the calls that nothing proves

## The problem

Four deciders overruled each other about a loop's call: a forward rank, a backward rank, the mends for timers, and the planner of [assigning-calls.md](assigning-calls.md), which ran only for streams and
processes that move their requests. None knew how sure it was. So a process was either trusted or incomplete as a whole. On the suite, 1,288 requests were `complete` and wrong, while 99.85% of those behind the JDK's client,
Netty, Erlang or Tokio were incomplete, though 98% were exact.

## Method

The suite was recorded once with seed 1, as 234 runs, on a 32-core VM with a load of 60 to 190. That is far worse than an idle machine, and many runs begin in a backlog. Every option was replayed on those recordings.
Constants were fitted one at a time on about 25 hard runs, to the sum of wrong hops, 0.4 for each doubted one, and 6 for each that was wrong with no doubt. Seeds 7 and 9 were recorded later, and no constant was fitted to them.
"Before" is the old rules, with the [collector's links](../collector/links-from-facts.md) already in place. Unless it says requests, a share is of the hops of hosts that make calls.

## The design

- The first guess is the input with the highest hazard under the endpoint's model. With under 48 lessons, or over 32 requests in hand, it goes by order.
- A reply bears that out if it follows its request's own answer. While 24 in 25 do, and none has failed since its read, a hop is settled at its reply. One in 16 of those is learnt from.
- The rest are assigned together at the tick. Then pairs of rivals try every short run, tail and swap of their calls. The cheapest alternative is the margin, and one under 6 to 10 bits marks both.
- New signs: the polls or the sleep between input and output, the size of each of the first four calls, and tables for each endpoint.

## Result

Whole requests, before and after.

| Class, seed 1 | Requests | Exact | With doubts | `complete` and wrong |
|---|--:|--:|--:|--:|
| Blocking threads and pools | 229,000 | 99.93% | 0.69 to 0.07% | 144 to 53 |
| Proxies | 256,000 | 99.92 to 99.97% | 0.06 to 0.01% | 28 to 8 |
| Node.js, asyncio and gevent, with no tasks read | 39,000 | 94.97 to 95.01% | 18.3 to 11.1% | 88 to 28 |
| Streams | 63,000 | 95.64 to 97.55% | 27.9 to 7.7% | 895 to 98 |
| Goroutines | 83,000 | 99.86% | 0 to 1.2% | 109 to 67 |
| Other schedulers | 42,000 | 98.10 to 98.32% | 99.9 to 13.4% | 24 to 50 |
| All | 716,000 | 99.14 to 99.34% | 9.6 to 2.3% | 1,288 to 304 |
| 79 of the harder runs, seed 7 | 235,000 | 97.52 to 98.23% | 25.9 to 5.2% | 1,775 to 174 |

So 99.96% and 99.92% of `complete` requests are exact. No `proven` link was wrong.

On the payments estate, all 2,902 of the client's requests were listed. `complete` rose from 16.6% to 98.5%, and graphs with other services than their endpoint calls fell from 44 to none.

**Missed.**

- 99.9% of `complete` requests are exact overall, but not in each class: streams and schedulers are just under it.
- Some runs that were exact lose more than a point of `complete`, mostly in a backlog at their start. On seed 7 `http2_streams` lost 10, `python_pipelines_redis` 6 and `node_background_calls` 4.
  `go_pool_saturated`, at 99.6% of hops exact, lost 14 to have none falsely complete.
- Pools, executors and streamed replies keep their own rules, and a reply still swaps a loop's first guess before the model decides.
- `link/` did not shrink. The margins and the stamping cost as many lines as the deleted rules.
- It is slower where the model runs, as below.

| Nanoseconds an event, on recordings by 0.3.0 | 0.3.0 | Now |
|---|--:|--:|
| `java_pool` | 65 | 65 |
| `payments_three_tiers` | 103 | 96 |
| `nginx_busy` | 170 | 153 |
| `node_sequential` | 166 | 123 |
| `python_grpc_streams` | 131 | 160 |
| `haproxy_upstreams_full` | 111 | 166 |
| `asyncio_sequential` | 78 | 175 |
| `http2_streams` | 250 | 491 |
| `haproxy_busy`, starved; its hops went from 71% exact to over 90% | 189 | 891 |

That is the best of 48 passes of `stitch-lab slice` on the busy machine, and uncertain by a third. Those recordings have no links from the collector, which spare proxies and asyncio most of this work.

## What each change gave

Each row compares two replays of the hard runs at the time, so rows do not add up.

| Change | Exact | Wrong with no doubt |
|---|---|---|
| Margins from pairs of rivals | 95.5 to 95.2% | 4,166 to 603 |
| Learn which step follows which from only one in eight doubtful requests; now from none | 90.8 to 93.3% | 1,802 to 1,379 |
| Make a trade only if it gains 4 bits; now 8 | 95.2 to 96.3% | 996 to 946 |
| The lag as a plain likelihood, not centred on zero | 90.8 to 92.8% | 1,802 to 1,751 |
| A step never seen is 16 times less likely than before | 95.2 to 96.3% | 996 to 891 |
| Deal by order for any helper thread of a process with streams | Streams 93.1 to 95.0% | 512 to 397 |
| Requests that are held back go on in order | PgBouncer 99.52 to 99.99% | 10 to 0 |
| The first guess goes by order in a backlog | `http2_streams` 98.2 to 99.9% | 64 to 0 |
| A new model in a crowd needs a margin of 16 bits | | Streams 221 to 108 |
| It learns from all requests there | Streams 96.5 to 97.7% | 95 to 82 |
| A stage borrows a 32nd of its neighbours' counts | Payments: 23 wrong graphs to 0 | |
| Leave a connection that was only greeted to a later request | `haproxy_sends_a_proxy_line` 96.9 to 99.4% | 34 to 13 |
| Count its PROXY line as part of the first call | 99.4 to 100% | 13 to 0 |
| In pools, an unusual number of calls marks those in hand | | `go_pool_saturated` 44 to 2, `python_fan_out` 87 to 37 |

## What failed

| Tried | Result |
|---|---|
| Make every trade that lowers the cost | 96.8 to 90.8%. A better search finds the model's flaw: delay costs are concave, so in a pause one request hoards calls, and then that is learnt |
| Cap a step's cost, against that | 95.5 to 95.2%, and no change with a wider cap |
| The model for pools that hand results back | `pool_hands_back_saturated` 99.97 to 12%. For executors it gained nothing |
| Count the bonus for order in the margin | Uvicorn was 73% exact and 97% sure. A tie-breaker is no evidence |
| A timer's calls as strays at an even rate | `node_timer_in_place_of_a_call` 99 to 75%: the mistake was learnt. A fixed rule, for calls of the timer's size whose answer is slept on, gave 99.5% |
| First guesses by order alone, which is less code | `asyncio_fan_out` 99.9 to 99.0%, `node_varies_its_calls` 99.7 to 99.4% |
| Plan every request that had an unusual step | 97.2 to 96.9% |
| Stamp all of a process's requests | A loop with one request at a time had its calls left out, which taught that requests make none. Other loops then lost their proofs |

A process that answers in a random order, with nothing else to tell requests apart, looks just like one that keeps order. The model takes it for that, and is sure.

## What each old rule earns

| Rule | Without it | Kept |
|---|---|---|
| Both ranks, `Rhythm`, `CallShapes`, `Outlines`, the rules for backlogs and queues, three mends for timers, `HasLostCount` | The result above | no |
| `GuessOwner` | Nothing | no |
| `ShedSurplus` | Nothing on the runs with pools. `connection_per_call` was not among those, and now has 2 wrong of 1,195 | no |
| `DeliverAnswer` | Schedulers 97.8 to 88.4% | yes |
| `CheckOrderOfStarts`, `ConfirmEarlierTasks` | 13 and 16 more that are wrong with no doubt | yes |
| `HintAtRequest` | Uvicorn's hops gain, but a lock in a pool behind streams is lost | yes |
| `ShareBatch`, the rules for streamed and stalled replies | Nothing, but the suite has no such server | yes |
| `NoteNudge` | 5% more links are proven, and none wrongly | yes: it guards proofs |
