# "More calls" was blamed for a slow callee

**Found by** the outside check of verdicts.

**How it showed.** A new call of 1 ms got all of a rise of 280 ms. A logger's usual calls were told as twenty times as many.

**Cause.** Speed was the mean over all operations. And calls that had been linked to no request were not counted in the baseline.

**Fix.** More calls are no cause if the usual operations lose more time than the further calls take, or if as many unlinked ones have gone.

**Cost.** None.

**Tests.** `MoreCalls.AreNoCauseIfTheyAreQuickAndTheUsualOneGotSlow`, `MoreCalls.AreNoneIfAsManyWereOnlyLinkedToNoRequest`.
