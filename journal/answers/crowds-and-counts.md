# Crowds and counts

This continues [edges-not-neighbours.md](edges-not-neighbours.md). Most misses of the [first tries](../lab/first-tries.md) had one shape: the cause overloads
something, and the waits of that overload are larger than the cause. Each miss was recorded once, on a machine at a load of 20 to 160, and the rules were made on
those recordings. So none of the figures here is held out.

## Backlogs

A lock with a quarter of a pool's wait used to get all of it.

| Option | Why not, or result |
|---|---|
| Hand over no backlog | On paper: work that is 60% slower and saturates a pool leaves the queue first, with 62% |
| Hand over as much again as the excess | A 26% lock becomes 52% and is still first, on no better evidence |
| Record each pool's busy periods | The true edge, but it needs new state for every pool in the slicer. Not built |
| Hand it over only if the hold-up could have left it | Chosen |

A pool that kept up gathers less than a second of work in a second. So a backlog that is longer than the longest hold-up seen there is not that hold-up's, unless
all the pool's work is slower. With half more load the pool is not known to keep up at all. A lock of 30 ms before a backlog of 60 ms now keeps 35%, where it had 100%.

## Hung waits that name nothing

They were given to whatever else hung on the host. They now keep their share, and what is known is only listed first. Taking the guess away showed what it had hidden:
in `messy_hang_beside_a_usual_one` a goroutine's call and its hop were cut off at the same instant, and the slicer took the wait for one with no call. With that mended the lock is reached by an edge.

## Waits for a CPU

| Recording | Share of the code before | After | What it took |
|---|--:|--:|---|
| `regex-per-request` | 11% | 49% | Folding drops the waiter's pid, so its own process was not recognised as the holder. A wait for a thread that itself waits for a CPU is a wait for that CPU |
| `quadratic-dedupe` | 50% | 68% | The same |
| The same, and `key-stretching` | 68%, 49% | 94%, 96% | A thread that computes longer on a busy machine is evicted more often, at the baseline's rate |
| `index-lost` | 34% | 68% | That, and keeping a holder's name when its pid is folded away |
| `purge-lag` | 44% | 77% | Holders too small to keep a name are the CPUs' backlog |

The last three steps are estimates, so their time counts as inferred. A named stranger keeps what exceeds the usual rate. Waits for a garbage collection, 30% of `regex-per-request`, keep their share: nothing records whose allocations they were for.

## Calls

`cache-flushed` went from no calls to the database to 1.8 a request, and a ratio to zero was skipped. Allowing it had a trap. Calls were counted on the critical path, which a parallel call
joins when it turns slow, and so looks new. All hops are now counted.

In `n-plus-one` each call did take longer, since 160 of them contend for the interpreter. Calls are now judged without their waits for other requests, and get the waits whose holder is a request of that tier: 47%, from none.

## Whose usual work

In `maxconn-queue` a proxy let one request through at a time. The endpoint that suffered most never called the bank, so the ordinary bank calls ahead of it looked new, and were named. Three tries:

| Usual work is that of | Share of the innocent tier |
|---|--:|
| The endpoint in question | 72% |
| All endpoints, and the one that has most of it there | 83% |
| That, and nothing is excess where the place's main user is no slower | Not among the first; the proxy has 79% |

The second failed because the bank was reached by following even in calm requests, and so was nobody's own time.

## Inferred links

Behind an event loop every link is inferred, so every verdict said so. A wrong link there swaps two requests' like calls, and no sum changes. A second number in each row would have
changed the format, and the question can be answered from what is stored: is the call regular, were the requests split, do they go there themselves? Of 24 recordings of the shop one now has the doubt, and its chain does cross a broker by inference.

## Noise

- Six stalls of 500 ms in 15 s scored 15.1 against a bar of 15.3, since the main traffic paid as much for the search as each of 19 probes and endpoints. Half of the chance of a false alarm is now shared by requests.
- A half-second rise of 10 ms cannot be told from the simulated calm bursts of 1 to 16 ms by its height. A tail that grows lighter with the baseline's length found it, but raised false alarms from 10 and 5 in 1,000 to 12 and 7.
  Making it lighter only after a minute with no burst at all leaves them at 10 and 5. With 2 s of history it still takes 30 ms.
- Pauses far apart are tested together against what came before the first. Leaving those that had always recurred out of the baseline made a false verdict at once, as in both earlier versions. They stay in, and are noted.

## A consumer that falls behind

A client library reads a broker's messages at once and queues them in its own memory, and no request waits for them. No kernel event shows that backlog. A calm answer now says that such work is outside its scope.

## A connect with no answer

`dead-backend` was 98% `unknown`. The first rule was in blame, for any such call over 1 ms. A review found two faults: blame is worked out on reading, so final results of older versions changed,
and a Go dial that loses to an idle connection looked the same. The slicer now decides it, from 50 ms on.

## The suite, old against new

On 110 recorded incidents, at a load of 60 to 160 and with the stricter grader, 1a6a978 had 74 right, 17 with only a wrong share, 7 vague, 7 silent and 5 wrong. These rules had 75, 16, 7, 7 and 5.
So they cost the suite nothing, and its misses on such a machine are not theirs to mend. In some of the silent ones the clients saw no rise either.
