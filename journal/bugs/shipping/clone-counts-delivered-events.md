# A clone's account counted events that the original then delivered

Found by an outside check of the spool's accounts. A machine was cloned while its disk was full and it was cut off. The clone reported what the spool had refused as `spool_full`. The original
still had those batches in memory, and delivered them.

**Cause.** An account only raised a stream's counts, though a stream that its own collector opens again was never dead.

**Fix.** A mark keeps the counts that its batches told. Opening the stream again goes back to those, on the roster or off it, and takes back the `unclean_end` too.

**Cost.** The counts of loss can fall, in this one case.

**Test.** `Losses.ACloneOfASpoolOnAFullDiskCountsNothingThatTheOriginalDelivers`.
