# A final `why` changed

**Found by** the outside check of the readers.

**How it showed.** A final "no baseline to compare it with" became a final "p99 rose 50.8 ms" 14 s later.

**Cause.** With no traffic before a range, the minute after it is the baseline. `final` looked only at the baseline that had been found so far.

**Fix.** While streams are open, such an answer is final only once that whole minute is.

**Cost.** It is provisional for up to a minute longer.

**Tests.** `Why.IsNotFinalWhileItsBaselineMayStillFollow`, `readers/final_why_changes`.

**Again, for an empty range.** Before a cluster's first result, any range is cut to nothing at its own start, and that passed for a time before all results. It is now final only if all that was asked for lies before the first result, and its baseline is final too (`Why.IsFinalAboutAnEmptyRangeOnlyOnceItStaysTheSame`).
