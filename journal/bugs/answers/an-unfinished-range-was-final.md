# `why` was final for a range that had not ended

**Found by** the second outside check of the connectors. One range gave "p99 rose 255 ms" and later "949 ms", both final.

**Cause.** Finality went by the end of the incident that was found, not of the range that was asked for.

**Fix.** It goes by both.

**Test.** `WhyOfARange.IsNotFinalBeforeTheRangeHasEnded`.
