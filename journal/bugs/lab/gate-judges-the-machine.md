# The gate failed when `why` rightly named a slow machine

Found by CI, which refused a whole set of fixes. In `mariadb_row_lock`, `why` named Python's interpreter lock, and not the injected row lock.

**How it showed.** All 3,565 graphs of that run were exact. Its mean latency was 18.6 ms, and its p99 129 ms. In nine runs on a calm machine, they were 1.5 to 3.1 ms and 32 to 57 ms.

**Cause.** The test took the injected incident for the only one. With real-time threads that take each CPU for up to 30 ms at a time, the very same verdict came up.
There the clients' own log shows requests of 200 ms two seconds before the row lock was first taken, and a p99 of 513 ms against holds of 73 ms. So the verdict was right and the test wrong.
One of the other five incidents got another cause too. The checks of graphs held in all 21 scenarios.

**Options.**
- Judge the verdict only if the clients' latencies are as in a calm run. One stall of 100 ms changes the mean by a third, and can still lead p99. A tight limit would skip the check most of the time.
- Judge it only if `/proc/stat` shows no stolen time. A slow host does not always show there.
- Chosen: a recording of each of the six runs is graded, now for the share too, which is stricter. The live run must still have 20 requests whose greatest blame is the injected kind, host and holder. It had 46 to 782 on the disturbed machine. `make suite` grades live verdicts as before.

**Cost.** 7.5 MB of recordings, and 12 s of the gate.

**Test.** `test_a_recorded_incident_is_named_first_with_its_share`, `test_scenario`.

An outside check agreed that the old test was wrong. It found the new pair stricter on the analysis, and weaker on the collector: a live run passes with 20 blamed requests, where calm ones have 79 to 798.
