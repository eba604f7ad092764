# Events lost during an outage raised no alert

**Found by** the outside check of the connectors.

**How it showed.** A lone stitcher was down for 310 s and a spool overflowed. `StitchLosesEvents` never fired.

**Cause.** `increase` over five minutes needs a sample from before the loss, and there was none.

**Fix.** The rule also compares the counter with its last value of the day before those five minutes.

**Cost.** The rule reads a day of samples.

**Tests.** `tests/alerts_test.yml`.
