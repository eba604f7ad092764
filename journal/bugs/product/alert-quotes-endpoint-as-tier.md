# The alert gave one endpoint's p99 as its tier's

**Found by** the outside check of the readers.

**How it showed.** It said "p99 at web is 87.78ms, over 1.5 times its usual", while that tier stayed at 417 ms.

**Cause.** The metric dropped the verdict's endpoint.

**Fix.** It is a label, and the alert names it.

**Cost.** None.

**Test.** `tests/alerts_test.yml` and `CauseMetrics.VerdictsAreFewAndOnlyOfWhatIsGoingOn`.
