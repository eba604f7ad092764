# Figures say what they are

## Percentiles

A histogram's bucket is a sixteenth of a doubling wide, so a percentile in the top bucket could be above the slowest request. `why` capped it by what the heads knew, and `profile` did not. A summary now keeps each table's slowest latency, and `Profile::Percentile` is the one function for a period.

## Sampled shares

Above about 250 requests a second only some critical paths are walked. With requests that wait 10 ms at random for the disk or in a sleep, a rise of 1 ms had its share off by 9 points, with no word of it.

| Option | Cost | |
|---|---|---|
| Walk every path | The sample exists to save that | No |
| Keep sums of squares for each row | A second number in every row, and rows are folded | No |
| A variance for each band, by kind | Blind to time that moves between two tiers' CPUs, and 0 for a piece that walks one request of a band | No |
| **Keep the sum of w (w - 1) over the weights, and assume the worst spread** | One number in each band | Chosen |

A request spends between none and all of its time in one place. So if that place has the part p of the latency L, the variance of its estimated total is at most L² p (1 - p) times that sum. `share_error` is two such standard errors, of range and baseline together, over the rise. It is 0 for a tail, where every request is walked, and too large where requests are much alike.

## Baselines that were counted by other rules

Up to 0.4.0 a request whose client gave up was no failure, so against such a baseline steady time-outs doubled a rise of failures from 30 to 60 points. Refusing that baseline was proposed. But the heads say which requests were counted so, and the range knows its own time-outs, so they are left out of both sides and a note says that. At first that mended only a question with a baseline, since a bare `why` took the time-outs for an incident from the start of the results. It passed once the next change of detection was merged; which part of that did it was not traced.

Requests that hang at a period's end count in its percentile only if it is the range. Counting them in any baseline that was asked for was tried, and taken back. The two figures still differed by 0.1%. And a period with a short stall at its end, which is no incident as a range, got a percentile 450 times as high as a baseline. Both sides need one rule for what is a hang, and that belongs to detection.

## Left

The percentiles of hosts and edges come from buckets of half a doubling, and have no slowest request to cap them. The verdict says "about".
