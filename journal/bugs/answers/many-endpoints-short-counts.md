# With many endpoints, an endpoint's counts were short

Found by the outside check of the readers. With 120 endpoints, `why` and the heat map counted 55 to 91% of what `requests` listed. A first fix raised a window's limit from 64 to 256, and
left the same bug beyond that: no note said so, `why --endpoint` could deny that the endpoint existed, and a rise in one that came too late for a place was missed. Entry tiers past 64 fared alike.

**Cause.** Heads and summaries give their places to the endpoints that they meet first. Each window, roll-up and sum meets others, and counts the rest under no name.

**Fix.**

- Heads are small, so they now tell 4,096 endpoints of an entry tier apart, twice what a collector names, and 256 entry tiers. Past that an answer says so.
- A reader of heads says which endpoints it wants, and the others are dropped as each head is decoded. `why` and the heat map keep 256 for each entry tier, each in all heads or in none. If there are more, `why` reads
  again with those that are asked for, hang, or have most of the requests, time and failures.
- Summaries keep their limit. If one is full, and has fewer of an endpoint's requests than the heads do, `TrafficSums` reads ever shorter spans, and at last a window's graphs.
  Its work is bounded by a count and not by a time, so that a final answer stays the same. What it cannot find is given in a note, and rates allow for it.
- Counts, the mix and the failing endpoint come from the heads whenever the summary is full.

**Not done.** Raising the summaries' limit too. Their size, the time of each merge and the memory of each `why` would grow up to eightfold, also for questions about no endpoint.

**Cost.** None up to 256 endpoints and 64 entry tiers. With 2,000 evenly used endpoints and 800,000 requests in a minute, on three stitchers:

| | Before | After |
|---|--:|--:|
| Heads, summaries, slow graphs and roll-ups, before compression | 92 MB | 235 MB |
| CPU to take it in | 11.3 s | 11.8 s |
| CPU for a bare `why` | 0.24 s | 0.41 s |
| CPU for `blame` of one endpoint | 0.11 s, and no row | 1.2 s |

Peak memory was the same.

**Tests.** `ManyEndpoints.*`, `Summary.CountsEachOfTwoHundredEndpointsInOneWindow`; `readers/many_endpoints`.
