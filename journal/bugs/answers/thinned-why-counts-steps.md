# A thinned `why` gave the asked periods with the figures of whole steps

**Found by** the witness's thinning round, seed 4001.

**Cause.** Counts and percentiles came from the sums of blame, which thinning makes 32 s long.

**Fix.** They now come from the heads, which are all kept. Only causes, coverage and the share of incomplete requests are those of the steps, and a note says so. A comparison within one step is no longer refused.

**Set aside.** Widening the periods, as `blame` does, is simpler. But the manual promises that counts and percentiles stay.

**Test.** `ThinnedWhy.CountsThePeriodsThatWereAskedFor`.
