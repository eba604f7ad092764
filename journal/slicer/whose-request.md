# Whose request is this

## The problem

The kernel proves that a write became a read on another host. It does not say which inbound request an outbound call was
made for. A wake is a poor hint, a saturated pool has no wakes, and an event loop has many requests in hand.

All figures are shares of exactly right graphs from `python3 -m lab.suite`, on the same recordings before and after.
Seed 1 was used in development, so they flatter; the last section has other seeds.

## The shape: guess forward, mend backward

Deciding only at the reply was set aside on paper: a hang has no reply, and must still be explained. Deciding only going
forward cannot work for a pool. So work is kept in **jobs**, chains of slices and calls that belong together whichever request
they are for. A job hangs under a hop by a guess, and the reply moves it if the guess was wrong. A hop's path is found once, when
it closes, so every mend comes before it.

The first version (6b283ee) had one rule going forward, "an output is for the oldest input since the last poll". It got 98.8% on
blocking servers, 98.0% on proxies and 100% on Node.js. Nearly every later rule came from a server that broke it.

## What broke it

| Server | Before | After | Cause, and the rule that came of it |
|---|---|---|---|
| Python, with a background thread | 70.1% | 100% | Every hand-over of the interpreter lock was taken for a hand-over of work. A futex that threads sleep on in the middle of their own work carries none. |
| Python, fan-out through an executor | 52.1% | 99.2% | A future that is already done causes no wake. Tasks go to the oldest request that has had fewer than the usual number. |
| The same, saturated, two calls a task | 3.7% | 100% | That count split tasks. The wake of one waiter now claims the calls since the last such wake. |
| HAProxy, busy | 92.7% | 99.97% | It reads a batch, then writes calls before replies, so an answer was taken for the cause of a call. |
| asyncio, calls in sequence | 0% | 100% | It acts two to four polls after a read. |
| Node.js with libuv's pool | 27.9% | 99.8% | A job that came back with no calls competed with the request itself. |
| Varnish | 1.7% | 99.7% | Its helper wakes the client's thread before it calls, which ended the task too early. |
| A pool that hands replies back | 98.6% | 100% | The wake often named the wrong job. The order of hand-backs is better. |
| Go, fan-out | 38.2% | 89.8% | Threads mean nothing there. Calls are dealt across the process. |
| A process pool | 0% | 98.6% | Results pass through two pipes and a relaying thread. |

**Pace.** The first cure for HAProxy was a flag, "this process makes one call a request" (b46686a). It did nothing for asyncio, and
one rule replaced it (a93244f): count, by how many calls a request has made, how many polls pass before its next call or its reply.
Learning from every output was set aside because a wrong guess would teach itself. It learns only where there was one candidate.

## Wrong guesses

- Even that taught itself something false. A wake of one of V8's background threads used up the loop's input, so the next call seemed
  a fan-out, and Node.js with timers stayed at 94% through two changes to the pace rule that were aimed at it. Not using up the input gave 99.3%.
- With no samples yet, old inputs first counted as unlikely. Counting them as possible cut the thread pool's wrong and missing links
  from 27 to 2, but raised the timers' from 17 to 35. It was kept.
- Letting a call's size overrule order mended HAProxy and broke nginx with large replies, where sizes are equal by chance. A call that had
  no rival when it was made is now never moved for its size.
- "The answer just read is what the reply follows from" mended nginx with TLS on a starved machine (88.5% to 100%) and cost HAProxy with a full
  pool 0.4 points. A plain preference for the hop's own job among equals did the first without the second, and the rule was removed.
- TLS was first told by the client's two flights alone, and the server dropped those hops. Ordinary requests matched by chance: in a
  simulated fleet, 20 of 4,009 requests lost a callee. The server's flight now counts too, and the server reports the hop with a
  flag, so that a guess at that end alone loses nothing.
- Turns on a multiplexed connection merged requests, and 57% of the time behind HTTP/2 was `unknown`. One hop per arrival brought that
  under 1% and found the lock behind it, while exact graphs fell from 2% to none: control frames become hops. The time matters more.
- A simulated gateway once wrote on a pooled connection before the last answer on it had been read. That was taken for pipelining, the shared calls
  made the process look like Go's, and the mark then kept itself up: 65% of that host's hops were flagged. An answer that has arrived is no
  longer an overlap, and shared calls no longer count as moves.
- A timer's own calls on a Node.js loop went to whichever request was in hand (66%). Leaving out those with no input since the poll, and those
  after the reply, gave 81.5%. The rest are made in the same turn as a request's call, and look like a fan-out.

## What is called proven

A saturated worker's calls are almost always right (100% of 7,353 requests), but they are `inferred`: a call that it makes just after a
reply looks the same as the next request's first. For the same reason a woken worker proves nothing if it replies twice in a row or if
its process has lately dropped a request, and a loop proves only calls that it usually makes, since it also makes health checks.
No wrong link was marked proven in any run, in about 900,000 links a seed.

Three scripted traces did get a timer's call proven: on a connection whose last call had no answer yet, by a worker that later replied,
and just after a request's call on a loop that had never held two requests. The first call after a timeout on the reading thread, which was
the suspect, was safe already. Now nothing is proven after a poll that timed out, and a thread that has once called there counts as a
loop, so it proves only its usual calls. Of the 119 runs of seed 11, only Apache's changed: from 0.43% of links proven to 0.38%.

That flag also served the timer's calls that share a turn with a request's. Such a call is now set aside if it is unusual and goes to the server that
the timer last called. The first attempt gained nothing and made 35 false proofs in two runs: a later fallback gave the call back to the last job, with its
proof intact. With that closed, and the job in hand no longer proven, Node.js with its own timer went from 86% to 100% of 1,573 requests, and has 100% of
2,452 on three new seeds. The price, on seeds 11 and 12, is two missing links a run in asyncio's fan-out (99.91%).

The 200 ms that HTTP/2 clients saw beyond stitch's latency was no fault of multiplexing. It is the length of the kernel's cork timer; `strace` showed
HAProxy sending replies with `MSG_MORE`, and `option http-no-delay` cut the gap to 0.1 ms. No event marks when bytes leave, so it stays a stated limit.

## Other seeds

Seed 2, graded at 953d161 after two of its failures had been looked at: 99.96% on blocking servers, 99.96% on proxies, 99.88% on Node.js
and Python's loops. Seed 3 was recorded on a starved machine, where HAProxy takes 100 events from one poll: 96.3% for it, 93.9% for gevent
and 97.6% for the executor. Most wrong links in calm runs fall in a process's first 100 ms, before anything has been learnt.

## A timer in the same turn

"Never seen in the suite" meant only that no scenario had it. In `node_timer_in_place_of_a_call` a timer calls Redis every 2 ms, and one request in four waits for
a timer in place of its own call. That gave 119 and 117 false proofs in two runs of 2,400 requests. No habit can close it, since the timer's call is just like the usual one.

The choice was to prove nothing on a loop, or to find evidence. A loop tells the kernel when its next timer is due: that is its poll's timeout. So the collector now records it, rounded down to a power of two,
and a loop proves a call only before that time and when the poll found one descriptor ready, which covers timers behind a descriptor too. The timeout is counted from the end of the poll before, less 10 ms, since a loop
may read a cached or coarse clock. False proofs went to none.

The first form applied to every thread that polls. Blocking workers poll for their own parallel calls, and their proven links fell from 69.7% to 45.9%. A thread now counts as a loop only if it waits for
*work* in a poll: 69.6%. The rest of the price is real: a Node.js loop with a short timer proves nothing.

Those requests still got the timer's call, as `inferred` (89.4% exact). Setting aside calls made a poll or more after the read changed nothing: the wrong ones were all in the read's own turn.
Giving the call back when the reply does not follow its answer gave 94.7%.

## A message with no reply

A message that needs no reply stayed a request until its connection closed, or became the start of the next request. In `calm_one_way_messages`, 40 of them made `why` report a rise of 2.4 s in a calm run.
A plain time limit would have hidden real hangs too. "The process is idle" was set aside on paper: a PostgreSQL back end waits for a row lock in a poll. So it takes positive evidence that the
server has let go (`one_way.h`), and the hop stays open in case a reply comes after all. The 40 are now unmatched, and the 371 unanswered requests behind a lock that is never released are all still reported.

## The four pools that missed 99.9%

Listing each wrong link beside the host's events showed mostly plain mistakes, where we had assumed ambiguity. Ten seeds each, on the same recordings:

| Scenario | Before | After | What was wrong |
|---|--:|--:|---|
| Saturated hand-back | 99.39% | 99.95% | The order of starts overruled hand-backs up to 1 ms apart, even if the second had no answer yet (99.86%). Sizes break the true ties. |
| Process pool | 98.80% | 99.95% | A write that had not returned had no position, so a read of the message before it took both. |
| Saturated futures | 99.79% | 99.97% | A pool's new thread kept its first job for good, as a forked child does; and a request kept a surplus call whose helper was still at work. |
| Python's fan-out | 99.22% | 99.88% | Under the interpreter's lock, tasks are not handed out in the order of reads (99.65% with the row above). Sizes gave 99.77%, a wake that claims only one task's usual calls 99.87%, and counting calls by server the rest. |

On five seeds that played no part in this, the four had 99.97%, 99.92%, 99.97% and 99.50%. So the fan-out still misses, and its figure above flatters.

## The shape of a call

Under gevent a request that was just read and one whose first call was just answered are both due, and the older got the call. But their next calls go to different servers, and a call's size follows its request's.
The size is known only when the write returns. Moving the call then means mending two jobs and their inputs, so the slicer looks up to 64 markers ahead in the batch instead. A loop now learns the usual server
and size of each request's first call, second call and so on. A call to the timer's server that fits no request in hand is the timer's.

Means of six new seeds, at a load of 40 to 75, on the same recordings:

| Scenario | Before | After |
|---|--:|--:|
| `gunicorn_greenlets` | 93.12% | 98.31% |
| `node_timer_in_place_of_a_call` | 91.12% | 98.45% |
| `node_timers` | 98.40% | 99.43% |
| `process_pool` | 99.84% | 99.94% |
| `python_fan_out` | 97.75% | 97.82% |

Of all the other patterns, on one seed, only HAProxy with a full pool got worse: 99.05% to 98.95%. A habit now counts after four samples, not eight, since most mistakes were in the first 100 ms.
The process pool's results were claimed by hand-overs of the interpreter's lock that were not yet known as such. A wake now claims no call that is older than its request.

The fan-out still misses. In the cases that we read, two requests of one size handed tasks for the same servers to the executor within a millisecond, in an order that the interpreter's lock decided. Two more rules were tried and dropped:
choosing by size as the call is made (96.90% to 96.93%), and ordering two requests' calls at the reply by when each had handed out its tasks (97.27% to 97.32%, and `futures` fell from 100% to 99.87%).

One more false hang came only after a minute's calm. Redis had once woken its allocator's background thread, which then counted as a worker at a job for ever. A thread that has slept since before a request was read does not hold it.
