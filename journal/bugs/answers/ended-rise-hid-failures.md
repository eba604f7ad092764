# A rise that was over hid failures that went on

**Found by** the outside check of the connectors.

**How it showed.** Half of all requests failed steadily. After one slow spell of 4 s, their metric was absent for a minute, and the alert restarted.

**Cause.** The verdict had one end, and failures were told only if they overlapped the rise that led.

**Fix.** Failures have their own end, and those that go on at that entry tier are always told.

**Cost.** None.

**Tests.** `Why.LetsNoRiseThatIsOverHideFailures` and `CauseMetrics.FailuresAndAnOutageOutlastARiseThatIsOver`.
