# A collector that started in a short outage of all stitchers lost that time as `late`

**Found by** the last outside check of clients' records, in two random runs: 30 requests were missing in one, and 134 incomplete in the other. No window named the host.

**Cause.** [A restarted stitcher listens](../cluster/restarted-sealer-passes-applicants.md) before its first seal, but did so only if the seal was over 6 s behind. The simulation lost 4.5 s after an outage of 2 s. A script on real processes did not meet the race in five runs, so the link to those two runs is likely, and not shown.

**Fix.** A stitcher that has itself started within 6 s listens if the seal is over 2 s behind. A plain failover to one that was running is as it was.

**Cost.** Final results resume 2 to 5 s later after a quick restart of all.

**Test.** `Opens.InAShortOutageOfAllStitchersComeBeforeTheSeal`.
