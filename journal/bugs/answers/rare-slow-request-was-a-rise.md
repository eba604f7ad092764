# A rare slow request was a rise

**Found by** the outside check of the verdicts.

**How it showed.** One request in a hundred took 80 ms throughout. In about half of the runs, p99 or p99.9 was said to have risen against the first seconds.

**Cause.** The test counts windows. Where each holds one slow request or none, a few lucky ones look like a calm, and the search picks them.

**Fix.** The number of slow requests must be beyond chance as well, at the percentile, p90 or the median.

**Cost.** A rise in the rarest requests needs a baseline in which five to ten of them would have come.

**Wrong guess.** A fixed bar of 7 passed the simulation, and failed a real run whose lucky baseline had 713 requests. The bar now grows with the looks, as the windows' does. That in turn hid new time-outs of 1 s in 2% of requests, so it holds only if the baseline has so slow a request itself.

**Tests.** `Noise.TakesNoRareSlowRequestForARise`, and `verdicts/calm_tail_note`.
