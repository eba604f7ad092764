# With a range, an incident that was over had no end

**Found by** the outside check of the page.

**How it showed.** Links from alerts showed a red "From" with no end. A link to a finished hang said "Still going on". Failures that had stopped were told in the present tense beside a rise, and failures that went on lost their alert when the rise ended.

**Cause.** Only the search without a range looked for an end, and one end stood for both latency and failures.

**Fix.** A given range has the end of its last rise, if the rest is calm. Failures have an end of their own. The page says that a hang goes on only in a live view.

**Cost.** None.

**Tests.** `Why.SaysThatAnIncidentEndedWithinAGivenRange`, `Why.SaysThatFailuresAreOverWhileTheRiseGoesOn`, `CauseMetrics.FailuresAndAnOutageOutlastARiseThatIsOver`, and `page/ended_incident_goes_on`.
