# Short rises

## The problem

Unasked, `why` said "no rise beyond noise" of a lock that quadrupled p99 for a second, among thousands of requests. The search
counts windows, not requests, so two slow windows are never dense enough, and the test then leaves out the worst second.
Both rules were there to keep calm runs free of culprits.

## The corpus

All was recorded once, on a shared machine at a load of 45 to 120, so its calm runs are rough: a window's p99 moves between 2 and 25 ms.
It has the suite as it is, the suite with `INCIDENT_SECONDS = 1`, calm runs with `CALM_SECONDS = 60`, and fleets of 3 to 100 hosts and
3 to 20 s with incidents of 0.3 to 1.5 s. Rules were made on seeds 400 to 419, and then run unchanged on 420 to 428 and 440 to 449.

## What was tried

| Rule | The true cause first, of 48 one-second incidents | Culprits in 48 calm runs |
|---|--:|--:|
| Density alone | 13 | 0 |
| Any peak that towers over the minute on either side | 44 | 6 |
| That, with slight peaks only noted, and one other rise always excused | 43 | 1, and 15 noted |
| The same, but the excuse takes a peak three times the rest, and only two seconds of length count | 42 | 0, and 9 noted |

The six were no accidents of sampling. Requests were 2 to 16 ms slower, at up to 7.4 standard deviations, while true incidents had as few as
3.6. So no bar on the statistic parts them. Their causes do: a busy machine spreads its time over run queues and interpreter locks, and no
first cause had more than 67%, while nearly every injected one had 90%. The exceptions, such as a neighbour on the CPU or a full pool,
were all large. Hence the two ways for a peak to be a verdict, plain or great. The rest are true as well, so the note gives them.

Excusing one other rise repeated an old mistake: with two clusters of bursts taken out, any calm run has a clean rest, and a rosy baseline.
The excuse is needed all the same, or two like rises hide each other.

In simulated minutes where one window in ten has a burst of 1 to 16 ms, a peak is found in 9 of 200. If its cause is plain, it is named.

## Held out

| Runs | Right before (41caec5) | Right now (4667622) |
|---|--:|--:|
| Suite, one-second incidents | 26 of 48 | 41, and 2 as a blip |
| Suite, as it is | 46 of 48 | 46 |
| Fleet, short locks | 17 of 30 | 30 |
| Fleet, short slow disks | 1 of 10 | 7, and 2 as a blip |
| Fleet, short stalls | 10 of 10 | 10 |
| Fleet, calm | 30 of 30 | 30 |
| Suite, calm | 54 of 56 | 54, of which 10 note a blip |

The two calm runs with a culprit are the same two, and their clients' own p99 rose from 7 to 104 ms and from 7.5 to 12.8 ms. One short
incident went from no answer to another cause: an unplanned stall of 209 ms in that run was the greater rise, and the note points to a second.
No calm run was recorded on a quiet machine, where a lone hiccup with one plain cause would stand out more.

## Two rises

The search used to give one stretch, so a high blip could hide a longer rise, and in a recording any rise hid a later hang. Rises are now ranked by
their length times the logarithm of their height, and the others are noted. Preferring the newest was set aside, since a blip in the last window
would then beat the incident before it.

## Stalls that recur too quickly

A scrape that blocked an event loop every 1.7 s took p99 from 13 to 400 ms, and after 12 s of noisy calm it passed for noise in three of four recordings. Pauses so close together were merged into one, and so lacked the allowance that a longer run of pauses has for the number of looks.
Now a stretch has it too if it holds more than three pauses, each twice as tall as everything before it. One of those four recordings is still missed. The suite's 13 calm runs stay calm (`History.FindsFrequentStallsAfterAShortNoisyCalm`).
