# Steps failed in silence, and a bad record passed for a bad disk

**Found by** the review of 0.6.0's design, by reading. No input is known that triggers these.

| What was wrong | Fix | Test |
|---|---|---|
| Jobs and the thinning thread caught only `Error`, so a failed `.at()` ended the stitcher | `FailureOf` is the one place that turns any exception into a message | `Attempt.AnyExceptionOfAJobBecomesItsError` |
| Any error in a holder's upkeep marked its disk as failing. Repair would copy the record to the next disk, and mark that. Retention stood still, since it follows a successful upkeep | Only a `DiskError` counts against a disk. A roll-up that cannot be made is reported, and the rest of the upkeep goes on | `RollupTest.ABadRecordIsToldOfAndLeavesItsWindowsReadable` |
| An owner that could not make its skeletons put the step off every 50 ms, with no word anywhere. Thinning and incidents failed only in the log | `FailingSteps` lists what has failed for 30 s in the heartbeat, and so in `status`, a metric and an alert | `FailingSteps.*`, `test_a_step_that_keeps_failing_shows_in_status_and_metrics` |
| `/healthz` answered without the loop | The loop notes the time each second, and the probe fails after 10 s | `test_liveness_fails_while_the_loop_is_stuck`, which stops that one thread |

An exception on the loop itself still ends the process, since it leaves state half changed.

**Cost.** One timer a second.
