# Like with like

`why` subtracted the baseline's slowest requests from the range's. That is right only while both are the same work. [why.md](../../docs/design/incidents.md#explanation) has today's rules.

| Option | Result |
|---|---|
| Take a loss from any host of the tier | It subtracts one shard's usual lock from another's new one, which an earlier review had found |
| Subtract the mean request | The slowest requests drew the long work, so all uneven work would seem to have risen |
| Count hops by host in summaries | Exact, but it grows with the fleet, and stored summaries lack it |
| Rank each host's requests by themselves | Dropped on paper: a host's count of requests is only an estimate, and light hosts have no name in most bands |
| Each endpoint at its own rank, then other hosts as far as their means agree, and the mean as a floor | Chosen. It needs no new data |

A host's hops are estimated from its part of its tier's time in each band. That is good where the tier has much of the request's time, which is where a mistake would matter.

Like with like alone finds nothing when only the mix changed, since no work is slower. The rise is therefore in two parts: what got slower, and the rest, which goes to the old subtraction.

The suite's 115 incidents and calm runs were recorded once, on a machine at a load of 60 to 200, and both programs were asked. The first cause and its share were right in 61 before and 62 after.
So busy a machine gives few right answers, and these figures only compare the two. Rounds 2 and 4 of `lab.firsts`, 44 recordings, got the same grades from both.

A throwaway generator made 324 rises, each from up to four usual costs by endpoint, host, lock and peer, and one or two added ones:

| | Wrong first cause | Wrong about the host | A share over 10 points off |
|---|--:|--:|--:|
| Before | 9 | 18 | 96 |
| After | 2 | 0 | 35 |

The two were calls to a new peer, told as more calls. Most shares that are still off have a usual cost that 3% of requests meet, and about 20 requests around the percentile.

## Sums that depend on the cluster's size

`stacks` has other rows from three stitchers than from recordings, since each piece folds its own light owners. Folding only bands of over 128 rows left 37 of 53 rows different, against 34 of 52.
Leaving only the last fold, at 128 rows, tripled the rows, and 152 of 173 differed. An owner that is light in each piece may be heavy in their sum, so equal rows need pieces with no bound. It stays a known issue.
