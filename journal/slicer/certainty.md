# `complete` means exact

## The problem

A request was `complete` if no rule had objected to it. Twenty-four places in twelve files added `ambiguous` or `unclaimed_call`, and each new wrong graph got one more. The corpus had 21 wrong graphs among 40,092 `complete` ones. One run of `plan_asyncio_leaves_a_timer` had 1,224 among 2,607.

## The design

`link/certainty.cc` judges each hop once, as it is written. A hop is `complete` only if frames bound it, each of its calls is proven, and so is every other call that its process began while it was in hand. The last part is the only proof there can be that it lacks no call. Rules record an `Objection`, and the judge alone turns those into doubts. What has neither proof nor objection is `likely`.

A hop that waited for another process, while that awaited a call, is not `complete` either. Counting its own process's threads too cost `java_pool` a third of its `complete` graphs, for calls that were proven to be others'.

Each process lists its unproven calls by time. A call leaves the list when its own hop proves it. A query stops at the first entry that is not excused, and a hop with an inferred call makes none.

| Option | Wrong among the corpus's `complete` graphs |
|---|---|
| No objection, as before | 21 of 40,092 |
| And all links proven | 10. They lack a call |
| And no unproven call in the process meanwhile, and frames (chosen) | 0 of 19,343 |

The reasons for being only `likely` are not stored. It takes no byte where a call is inferred, which is the usual case.

A request with no frames could have had the doubt `guessed_bounds`. That would have made every request through MySQL, or through a protocol of its own, `doubtful` though nearly all are right. They are `likely`.

## What each objection earns

The suite's patterns were recorded with seed 11 on 32 cores at a load of 70 to 120. With the corpus, that gave 572,110 hops of callers. The table counts those that had only one objection, so its last column is what that one catches by itself.

| Objection | Alone | Wrong | Now |
|---|--:|--:|---|
| A call of no request fits it | 2,942 | 347 | Kept |
| Its endpoint has had more calls | 4,959 | 208 | Kept |
| Work that outlives its request, in five forms | 1,035 | 396 | Kept, as one |
| The model's close call, or its confusion | 897 | 104 | Kept, as one |
| A pool's results are untested | 421 | 85 | Kept |
| An unusual count | 388 | 38 | Kept |
| Two workers raced | 148 | 2 | Kept, for its unit test |
| Near another request's unusual count | 253 | 1 | Deleted, and put back |
| An odd step | 1 | 0 | Deleted |
| Guesses at once beside a paused reply; results left over; a feed's calls | 0 | 0 | Deleted |
| A named call beside another's | 0 | 0 | Deleted, and put back |
| Pipelines, crowds, and a worker's unmarked turn | 0 | 0 | Kept: the suite hardly has them, and unit tests do |

`python3 -m lab.grade.rules` prints such figures. Two of the deletions were wrong: the suite has no Varnish, and on its recording three requests with two fetches each lost their doubt. Putting back the named call beside another's caught two of them, and the unusual count nearby caught the third. The latter also catches one wrong graph of `python_fan_out`, and doubts 82 right ones in the corpus, as 0.5.0 did.

Three link rules were wrong more often than right on the corpus, which favours hard cases. With the suite they are not, so they stay: `dealt` is right in 89% of 8,978 links, `hand_back` in 99% of 25,054, and `after_reply` in 81% of 499.

## Calls that a request leaves behind

With `likely` graphs counted in, the generated plans were only 98.0% exact. Nearly all the wrong ones lacked the call of an asyncio task or greenlet that nothing awaits. The collector names no request for such a call, just as for a poller's, and the model had learnt to pass over both.

A poller keeps a beat, and work that requests leave does not. So the gaps between runs of ownerless calls are compared, and unless they are steady such a call counts against the requests in hand.

| Tried | Wrong with no doubt, in the plans | Cost in right graphs |
|---|--:|---|
| Nothing | 1,630 | |
| Any ownerless call off the beat | 58 | 1,237 of `node_timer_in_place_of_a_call`, whose timer calls only now and then |
| But not one that looks like a known timer's, and off the beat until shown steady | 39 | 3,935 of `plan_virtual_threads_queues_a_job`, whose jobs nearly always follow the reply |
| And not where tasks migrate (chosen) | About 40 | 80 in the corpus, and up to 172 in a run's first second. 1,767 in a run whose queued jobs mostly follow the reply |

Two pollers in one process, or a consumer of messages, are off the beat too. Requests that overlap their calls are then `doubtful`.

## A trace id that comes again

An id was forgotten 2 s after its reply, and then proved any call for a sibling request with the same id. The collector now keeps a part of each of about the last 65,000 expired ids. One that comes again still decides, but proves nothing.

## Fresh seeds

Seed 12 was recorded after all of that. Of 209,212 `complete` graphs, three were wrong: virtual threads made calls in the middle of a reply, no other request was in hand, and so nothing kept those calls. Such a call now counts as loose too, and the three are `likely`. With the `likely` ones, 99.97% of 329,153 graphs were exact, and 99.89% of 76,285 in the plans. Seed 13 followed that fix: none of 214,509 `complete` graphs was wrong, and the two shares were 99.98% and 99.89%. The worst single run of seed 12 was `futures_saturated`, with 46 wrong among 3,586.

In seeds 11 and 13, `plan_virtual_threads_goes_on` had one link that was proven and wrong, in a request that is `likely`. A task is named by its connection alone. The collector checks that no other task has read there since, and then stamps the event. Another could read the next request in between, or be stamped before it was noted as the reader.

Now the check is whether the socket's own count of bytes read has moved since the task's last read. A read that it misses is later than the write's entry, and the slicer takes no task's word for a request that was read after that. This replaced the table of last readers. The race did not show in ten more runs of the old code, so only the slicer's half has a test that fails without it.

Seed 21 was recorded at a load of 70 to 190. None of 198,803 `complete` graphs was wrong, and no proven link of 723,179. With the `likely` ones 99.97% were exact, and 99.96% in the plans. Every link rule was right in over 85% of its links.

## Three rows that were no false claims

| Row | Finding |
|---|---|
| Wrong calls between overflows of a ring | In seven runs of `lost_events` with about 6,000 lost events each, none of 15,000 `complete` graphs was wrong, nor any `likely` one. Five links were wrong, in doubtful graphs. `graphs/gaps_move_calls` had 0 wrong of 4,210 at a load of 100 |
| Behind a firewall, up to 10% of graphs are wrong and `likely` | The test's. Its 300 ports ran out, so nginx answered 502 and called nobody: 224 of the 244 "wrong" graphs in one run. The other 20 lacked their callee and said so. The test now goes by its client's log |
| A tier gets less time than it slept | `graphs/callee_keeps_its_time` stops a caller and starves it of CPU. In 20 of 400 requests the callee had less, and in each the caller was stopped for the rest. A faster callee would not have helped those. The original three requests are not kept |

Node.js to Jetty over HTTP/2 is now a scenario. It is 87 and 91% exact in two runs, and 14 of its 1,040 wrong graphs are `likely`.

## Without frames

`tests/test_unread_corpus.py` strips the frames from the corpus's scenarios. No graph stayed `complete`, but `plan_node_pauses` had 785 wrong graphs of 790 that were `likely`: only frames had told the rules that a reply was under way. A hop with no frames now objects to any loose call during a pause in its reply, or during its life if it has no call and its like have. And a call that a loop closed 1 to 10 ms after its write passed for a goodbye, which cost 256 graphs of `plan_node_retries` a callee. It is now `guessed_outcome`. That leaves 23 of the 44,911 graphs wrong and `likely` for want of frames.

## Two more rivals

| Objection | Catches | Right graphs that it doubts |
|---|---|---|
| A loop's request has no call, its like have, and a pool made an unnamed one meanwhile | A batch that serves several requests | 45 of the corpus's `tasks_that_await_threads`, whose stored score fell by that. 24 of them had been `complete`. 2 in seed 21 |
| Among virtual threads, a guessed call that is still out at the reply, beside another request | 6 of 9 wrong graphs in two plans | 194 there, and none in the corpus |

## Cost

By cachegrind, slicing takes 1.2% more instructions in `five_tiers`, 1.9% in `pool_saturated` and 3.2% in `nginx_busy`. That includes [the table of outcomes](outcomes.md), and a profile that is older than the code.

## Tests that changed

| Test | Change |
|---|---|
| Scripts and graders that read `complete` | They ask the same of every request with no doubt |
| `LeftOnALoop.TwoRequestsOfOnePoll..`, `Pipelines.RepliesHeldBack..` | Were expected to fail for lack of a doubt. No event tells their cases from right ones, so they now ask that the request is not `complete` |
| `Echo.SiblingsTieUnlessTheirOwnSpanIsPassedOn` | Its last line asked for the false proof |
| `Mysql.GivesWayToTls` | The request for TLS is now set-up |
| `test_a_complete_request_has_the_calls_of_its_queued_job` | Its recording is the corpus's `plan_gevent_queues_a_job`, where no wrong graph may lack a doubt |
| The corpus's scores | `python_fan_out` has one more wrong `likely` graph, and `plan_asyncio_leaves_a_task` doubts 80 more right ones |

## Not done

The slicer did not shrink. [As before](what-each-rule-earns.md), nearly every rule has a server or a unit test that needs it, and a `likely` graph must be as good as a `complete` one was. On seed 21 and the corpus together no rule is wrong more often than right: the worst are `after_reply` with 85% of 827 links, and `dealt` and `assigned` with 90%. So none was deleted for that.

Suspected handshakes are still not listed as `unknown` under `--kernel-only`. Both ends take them for set-up, and the join would have to list such hops.
