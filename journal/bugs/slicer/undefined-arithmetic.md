# Two inputs led to undefined arithmetic

**Found by** the outside search for crashes, under UBSan. Neither harmed the plain build.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A poll's timeout of `INT32_MIN` | `link/timers.h` subtracted 1 in 32 bits | It widens first. The slicer's other sums with an event's value are unsigned or in 64 bits | `Timers.ThePollWithTheLeastTimeoutHasItsAlarmInThePast` |
| `percentile=1e-300` | In `detect/local.cc`, rounding put every request beyond it. The search ran to an empty bucket, and 0/0 became an integer | Fewer than all are beyond | `Fleet.ATinyPercentileIsThatOfTheFastestRequests`, which shows it only under the sanitizers |
