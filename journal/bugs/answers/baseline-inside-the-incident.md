# The baseline lay inside the incident

**Found by** the outside checks of verdicts and of the readers.

**How it showed.** "p99 is 44 ms against 46 ms in the baseline: no rise", where it had been 6 ms. An alert resolved in mid-incident.

| When | Cause | Fix |
|---|---|---|
| After a pause in traffic, or soon after a long incident | A rise that began in the look-back was left to it, though it held no calm | It is left only to a look-back that begins calm. What follows a pause keeps its short blocks |
| A long incident had just ended | The search of the past gave up if its last two blocks were calm | It looks at all that reach into the range |
| The incident was ten times as long as the calm before it | That calm was lost in the first long block | The start of the results is read again in shorter blocks |
| A crowd came after a quiet time | Any 25-fold traffic was taken to have begun after probes | Only if half of its endpoints are new, or none are known |

A short calm may have fallen between two usual pauses. So it must have 100 requests, and a fifth of the latest windows must be twice as slow.
It may also be from before the service was in use, which would keep an alert firing for weeks. So it must have half of the present load.
Where the baseline is slower than the present, a note says so.

**Cost.** A question with no baseline reads up to four more runs of 32 heads, while the results are younger than 30 days.

**Tests.** `Why.FindsTheCalmBeforeAPauseInTraffic`, `Why.FindsAShortCalmBeforeALongIncident`, `Why.TakesNoLongIncidentAsTheBaselineOfTheNext`,
`Why.TellsACrowdFromTrafficThatBeginsAfterProbes`, and the scripts `long_pause`, `long_incident_recovers`, `crowd_after_quiet` and `long_incident_called_calm`.
