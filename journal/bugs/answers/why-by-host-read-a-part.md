# `why --tier` and `--host` read a part of the range, and saw load that was not there

**Found by** the outside check of the readers.

**How it showed.** A range of five hours was calm with `--tier`, and a rise without it. With a long baseline, "load rose from 602 to 1,805 requests a second" at a steady 1,802.

**Cause.** Requests are picked from graphs. The read was cut in silence to 4.55 hours, and to the graphs that had not expired. Each period was thinned by its own factor, and rates were not scaled back.

**Fix.** A period that is asked for is read whole, and rates are divided by the part that was read. Where graphs have expired, `--tier` uses sums. `--host` cannot, so its answer
names the shorter period and says why, or is an error if nothing is left.

**Cost.** A range of days reads every window's head.

**Tests.** `Why.SaysWhatExpiredGraphsLeaveOut`, `readers/why_tier_long_range`, `readers/why_tier_false_load`.
