# A pool's results went to the wrong requests, and said `complete`

## The problem

Where asyncio's tasks await threads, 26 of 2,408 `complete` graphs were wrong (`tasks_that_await_threads` in the corpus). Listing them by time showed that all lay in the process's first 0.9 s, before the collector had read its types.
Six new recordings had the same, and a few more whenever the pool started a thread. No call that the collector had named was wrong.

Until a call is named, the loop's next reply gets the worker's result. That is right if each request has one result, and was right for 20 to 44% of calls where they have none to three.
The fact cannot be had sooner by much: each thread and type takes a round trip to user space, and the first calls are made meanwhile. So these graphs need a doubt, as do those of pools that are never named.

## The rule

All requests in hand while an unnamed result is out are `ambiguous`, until 16 such results have come with no sign of a mistake. The signs are a result that is left over, one that goes to a request which is younger than its call,
and a thread that the collector has yet to read. In a pool whose calls are nearly all named, an unnamed result goes to no request.

## Options

Hops that are wrong with no doubt, on the same recordings. The last column is the price: new doubts in `pool_hands_back`, whose 3,888 requests have one result each.

| | The corpus's | Six new runs, of 18,000 | Price |
|---|--:|--:|--:|
| Before | 26 | 101 | |
| Doubt them for 64 results, unless a request has the usual number of calls | 25 | 30 | 11 |
| No such excuse, and a younger request is a sign. 32 results | 0 | 2 | 86 |
| **The same with 16** | 0 | 3 | 44 |

The usual number of calls was a wrong guess. Each reply takes one result, so the guess makes the very count that was to bear it out.

The price is paid once, as a process first gets busy: 0.4 to 4% of runs that last a few seconds, and 0.1% of the whole suite's 1.1 million hops.

**Tests.** `Results.*`, and the corpus.
