# One test for noise

This replaces the tests of [why.md](why.md#noise) and [short-rises.md](short-rises.md).

## The problem

The old bar was the largest of four statistics, with three waivers and a rule on length. Nobody could state its level. It said "no rise beyond noise" of 45 ms against 2.5, and gave verdicts from two requests.

## Options

All take the window, not the request, as the trial.

| Option | Why not, or result |
|---|---|
| A permutation test | Ten calm windows and one very slow one can never beat 1 in 11, whatever its height |
| The ratio of mean excess, divided by the baseline's dispersion | Worked by hand. A pause every 15 s makes the dispersion 4.8, and then a sevenfold rise is missed for its first 5 s |
| Fisher's sum of each window's surprise | Also by hand. One burst among ten calm windows caps each surprise at 2.4, and eight slow windows in a row do not pass |
| The beta-binomial chance of as many windows over a level, at the most telling level | Chosen. It covers one spike, sparse bursts and a small long shift with one bar |

## Calibration

False alarms in 1,000 simulated calm histories, a quarter each steady, sparse, with single bursts, and with bursts of up to 2 s:

| Step | Searching | Given periods |
|---|--:|--:|
| The tail from the upper quartile, a bar of 7 | 158 | 30 |
| The tail also from the fourth highest window; the surprise divided by the usual length of a burst | 38 | 11 |
| A brief rise stays in what counts as usual; longer bursts allowed for | 14 | 9 |
| A bar of 8 | 10 | 4 |
| The burst's length taken at half the height that is tested | 10 | 9 |
| At least five looks, even for a given range | 10 | 5 |

Nearly all that remain are bursts of 2 s at five times the calm, which clients do see.

The fifth step came from a real miss. A baseline that drifted from 10 ms down to 1 ms had one long run above its median, so each block counted as a third of a trial, and 12 windows in a row at 84 ms were "noise".
Drift at one height says nothing of bursts at another.

The third came from a cascade. Each rise that was found left the baseline, which made the next burst rarer. The first version's journal warns of exactly that, and it was repeated all the same.

The simulation was used to set these, so its rates are not held out. The rule that a brief rise needs a plain cause stayed from the first version. It admits nothing: it only declines to name a culprit.

## Old rises

Reading ever longer blocks from the roll-ups costs 160 heads a level. Two things pass for an old incident and had to be ruled out: the start of traffic after a stretch of only probes, and the busy hours of each day.

## Ranking

By total time lost, a slight rise of the busiest entry beats everything. By height alone, a health check that went from 0.2 to 60 ms beats the users' requests. The cube root of the harmed requests, times the height on the log scale, orders both
cases rightly; the square root and the logarithm each came out close in one.

In ten calm minutes on a shared machine, one answer in 59 was about the health checks of a ledger, which had gone from under 1 ms to 3 ms. That was true and of no use, so a small entry tier must now rise fourfold.
