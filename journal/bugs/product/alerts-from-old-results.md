# Alerts said "now fail" from results that stood still

Found by the outside check of the alerts. Requests failed for 8 s, and the only collector then froze. The alerts for failures and latency fired, and stayed.

**Cause.** `/metrics` took an incident with no recorded end as going on.

**Fix.** `why` gives `unheard_since_ns`, and such a verdict makes no metric. An overloaded cluster's verdicts stay, since they lag but move. An outside check then cut a collector off for 18 s during a real rise, which resolved its alert. So a rise is kept for a minute, which is half of what its alert needs to fire.

**Cost.** A real incident stops alerting while its hosts are late. `StitchHostLags` fires then.

**Test.** `CauseMetrics.EveryOutageCountsAndNothingThatIsNoLongerHeardOf`.
