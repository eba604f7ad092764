# A cloned spool destroyed the original's backlog

It was a listed limit: if the original was cut off while its clone started, the clone ended its stream for good.

**Cause.** A stream that stands still looks the same whether its collector is dead or cut off, and `unclean_end` was final.

**Fix.** The collector that made a stream may open it again after an `unclean_end`. Its events for windows sealed meanwhile are `late`, and the one false `unclean_end` stays. If the original's disk was too full to spool, the clone also counts as `spool_full` what the original then delivers from memory. Taking that back would make a counter fall, and is not done: `Losses.ACloneOfASpoolOnAFullDiskCountsNothingThatTheOriginalDelivers` shows it.

**Test.** `Losses.ACloneOfTheSpoolCostsAnOriginalThatIsCutOffNothing`.
