# An outage that was over read as going on once all collectors had ended

**Found by** an outside check of verdicts.

**How it showed.** "98% of GET / failed; it ended at" became "98% of GET / fail" after the collectors were stopped.

**Cause.** Such a cluster was told like a recording, whose sentence has no end.

**Fix.** It keeps its end. **Cost.** None.

**Test.** `Why.TellsThatARiseHadEndedBeforeEveryCollectorDid`.
