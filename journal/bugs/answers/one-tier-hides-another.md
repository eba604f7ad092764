# One entry tier in trouble hid the others

Found by the outside check of the alerts. Of two tiers that hung behind one database, or whose traffic had stopped, only one got an alert. Of six that failed, four did, and which four changed between scrapes.

**Cause.** `why` kept one hang, one silence and three other rises, and `/metrics` asked about four tiers.

**Fix.** `others` has every further entry tier with a rise, a hang or an outage. `/metrics` asks about each, for up to 5 s.

**Cost.** One more `why` in a scrape for each tier in trouble. Hangs are examined at up to 64 tiers, not 6.

**Test.** `Why.TellsOfEveryEntryTier*`, `CauseMetrics.EachRiseThatGoesOnHasAVerdictAndTheFirstHaveCauses`.
