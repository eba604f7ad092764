# A preview that assembles a sample

**Problem.** While a host is late, every window is joined twice: once for fresh answers and once for the record. The first should be cheap. Assembly is 60% of a join, so can it be left out for most requests without changing what `why` says?

## Options

| What is assembled | Verdict |
|---|---|
| Everything | Right by construction, at twice the join's cost |
| Requests over a latency threshold, failed ones, and a twentieth of the rest | A linker has no baseline to set a threshold by, and a fast request with a rare call is missed |
| **Each request, the likelier the rarer its rarest hop** | Chosen. Hops of one tier, endpoint, result, sorts of call and band of latency are a class. Slow, failed and rare are then one rule |

A chosen request carries the latencies of those that it stands for, so counts and percentiles of requests are exact. Blame, and the calls between tiers, are weighted. A linker with at most 500 requests in a window assembles them all.

## Does it give the same answer?

`stitch-lab preview` asks `why` of both joins, with the floor of 500 turned off.

| Input | Same first cause | Requests assembled |
|---|---|---|
| Stories, seeds 1 to 200 | 1,341 of 1,348 (99.5%) | 26% |
| Their failures, hangs and stopped tiers | 574 of 574, 66 of 66, 152 of 152 | |
| The real corpus | 163 of 165 (98.8%) | 30% |
| 48 hosts with a lock, a disk or a stall at fault | 7 of 7 | 5.7% |

The target was 98%. No window was miscounted. The stories' previews listed four incidents that the exact join did not. Both of the corpus's misses are in `blocking_call_with_a_timeout`. The stories and the corpus have small windows, so much more than a twentieth is rare there. Only the last row tests the design's own ratio, and it has few cases.

## Cost

In ns for each hop, from `stitch-lab linker --preview` on the 48 hosts:

| | Push | Read | Link | Save | Supply | Assemble | All |
|---|---|---|---|---|---|---|---|
| Exact | 51 | 19 | 224 | 12 | 63 | 541 | 910 |
| Preview | 92 | 19 | 300 | 0 | 29 | 84 | 524 |

That is 58%, and we had hoped for half. Linking is the floor: it must see every hop to know whose callee it is, and now classes them too. Bytes fetched from owners fell from 89 to 5 a hop, and bytes stored from 24 to 2.
