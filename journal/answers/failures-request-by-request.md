# Failures are attributed request by request

## The problem

[One table of all calls](calls-and-failures.md) kept, for each call, its own fate and its caller's. `failures.cc` then rebuilt by statistics what each graph had shown outright: 684 lines of corrections on top of one another. The entries under `bugs/answers` show the pattern: most fixes there caused the next bug.

Three facts were lost in the totals:

- whether a hop's last try succeeded,
- which failed calls were in the same request,
- on which host a callee said "not found".

So an nginx that passes over a back end which always answers 503 was blamed for the database behind the other one, and a tier's own errors went to a cache whose errors it retried.

## Options

| Option | Why not, or why |
|---|---|
| Store one origin for each request: the end of its last failed try | It blames every optional service that is down, and every error tracker. One request cannot show whether it needed a call. It is kept only as the key of the culprits' series, where a stable guess is enough |
| Store for each hop the set of its failed calls, and hand down in proportion | Smaller, but it loses which of a tier's failures came with which callee's, and that is the case of the two back ends |
| **Store each request's tree of suspects, and clear suspects by what successful hops got over** | Chosen |

A hop that succeeds in spite of a failed call stores a trail too. So "how many sound hops had this" is a count, not an estimate. One test of chance is left: whether failing hops meet an error more often than sound ones.

## Wrong guesses

- **"Only the last try counts."** A handler that goes through a list, and fails at the end for one bad item, has a later call that succeeded. So a mended call stays a suspect, with the length of its run of failures. It is guilty only if no sound hop got over a run as long.
- **The test of chance for mended calls too.** Large requests meet more errors, so their own failures went to the cache again. A mended call is now cleared as soon as a tenth as many sound hops have it.
- **A share of guilt, from the excess.** Where one operation is called once as needed and once as optional, 14% stayed with the caller (seed 900141). A suspect that stands out now gets all.
- **"New" as a share of the calls to the callee.** A refused connection has no callee, so its address has only refusals: 100% in any baseline with one of them (900269, 900136). Those count for each request.
- **Marking a hop's further failures at one callee as told.** That served the old statistics. It hid the time-outs of a second operation at the same peer, and so a limit that was cut (900289). It is gone.
- **Pairing tries by their order alone.** Of two like calls side by side, one failed for good and the other was answered, so the first passed for mended (900159). A try now mends one failure, and only one that had ended before it began.
- **The normal approximation with six failed requests** (900136). If every failing hop has the suspect, the chance of that is computed outright.
- **A pooler's lost database must be in half of its failures.** PgBouncer tries to connect again only after 15 s, so `dead_database_behind_pooler` failed in one run of two. A few will do, since the server's last answer must also coincide with the start.
- **"Not found" cancels nothing.** It does, where the caller leaves its other calls in that same millisecond (1065).
- **An even split between two guilty callees.** Where they fail side by side, the hop ends with the first to fail for good, and the other's try may only have been on its way to a retry (900363, 2643). Each request now has one origin, and a try whose retry was cancelled counts as mended. The judge lost all its fractions with that.
- **Only that first one.** A dead tier that nearly always failed just after another vanished from the verdict (900113). It keeps its small share, and is named if a fifth of the failures would have been its own too.
- **Every distinct failed try in the trail.** Three tries, each with three parallel calls to three dead addresses, made so many trails that their addresses were folded away (2256). The last of like tries stands for them all.

## Retries

In story 900010 some tries fail deep down, after a healthy sibling has spent 40 ms. The verdict gave 96% of the rise to that sibling's disk. Now the steps of a failed try that was repeated, and a sleep before the next, go to a row of the callee that was tried. `why` passes that on to the culprit of its errors. The summary has only the fact, since its own guess at the origin could be an optional service.

Two kinds of time stay where they were spent, because they may be the reason for the failure: all that of a time-out, and what is spent at or below the hop where the error began.

## Where no request can decide

| Case | Answer |
|---|---|
| Only failing requests call a new service, which refuses | Both are named. The code decides only the order. A call after the reply is no suspect |
| No request succeeds, and the caller goes on to other callees after the error | Both are named |
| No request succeeds, and the failed call is the caller's last | Only the callee. Every outage of a database looks so, and "unless the caller ignores that" would be noise in the commonest verdict |

## Figures

`stitch-lab incidents`. Rule 3 is that what changed is blamed, and rule 4 that each clause is true.

| Seeds | Build | Break rule 3 | Break rule 4 | Break any |
|---|---|--:|--:|--:|
| 900001 to 900300, tuned on | 0.5.0 | 12 | 10 | 27 |
| | Trails, first version | 14 | 12 | 28 |
| | With retries and the first corrections | 9 | 14 | 25 |
| | With the tries paired by time | 7 | 7 | 20 |
| 900001 to 900400, tuned on | With [detection by culprit](incidents.md) | 3 | 4 | 11 |
| | And one origin for each request | 0 | 4 | 9 |
| 920001 to 920400, not read | 0.5.0 | 12 | 17 | 33 |
| | Both changes, before the masked culprit was named | 5 | 10 | 22 |

The gap between the tuned seeds and the others shows how much was fitted. In a profile of story 1064, in which most requests fail, tracing and judging took under 1% of the CPU.

The code did not shrink: the table, its tracer, its judge and the reading of old summaries are about 680 lines more than the statistics were.

## Stored summaries

Versions up to 6 have no trails. When one is read, each failed hop is dealt one of the failed calls whose caller failed, first those that no sound hop has. That is done for each piece, so it is close to request by request. Such a time-out stops at the tier that was called, and what a hop ran out of is not known.

## What it removed

The two searches of graphs for a shortage and for a pooler's lost database. Both facts are in the trail, so they outlast the graphs.
