# Retries and cancelled calls outweighed the culprit

**Found by** the outside check of verdicts.

**How it showed.** A callee that was tried eight times got 66% of failures for its 20%. Healthy siblings that were cancelled were blamed, as was a callee whose caller had cut its time limit.

**Cause.** Calls were counted, and each one that was given up was its callee's fault.

**Fix.** Only a hop's first troubled call to a callee carries the hop's fate. A call that was given up counts as far as more calls last that long than in the baseline. The share that a callee caused is corrected for how often sound callers meet the same trouble, which retries had hidden.

**Set aside.** Telling a cancelled call by a sibling's failure just before it needs a threshold of time, and does not cover the shortened limit.

**What the check of this fix found.** A slow operation excused a quick one that had begun to time out. They are compared one by one.

**Cost.** Summaries are version 6. Those of earlier releases still count calls.

**Tests.** `Culprit.HasItsShareOfRequestsHoweverOftenEachIsTried`, `Culprit.IsNoSiblingThatWasCancelled`, `Culprit.OfTimeOutsIsTheCalleeOnlyIfItGotSlower`.
