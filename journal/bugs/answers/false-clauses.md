# Clauses of the verdict that were not so

**Found by** the outside check of the verdicts.

**How it showed.** "No endpoint is slower" stood beside one whose p99 went from 2 to 268 ms. "99% of its time" was 33%. A server of one thread was "waiting for another thread". "Load rose" could come from a pause at one entry tier, or from a few requests by chance.

**Cause.** Endpoints were compared by their medians. The share was that of the rise. Every nameless wait had one wording. Pauses were sought in all traffic together, and only in the last four minutes.

**Fix.** Endpoints are compared at the percentile too. The share is of the endpoint's own time, or says that it is of the rise. A nameless wait is worded by its system call. Load is measured without the pauses of its own traffic, and must be three deviations up.

**Cost.** None.

**It brought a bug.** At first only the baseline's pauses were left out, which hid more load that comes in bursts.

**One more** showed in a rerun: a baseline of three windows, the first nearly empty since traffic had just begun, gave "from 58 to 103". One window is now allowed for.

**Tests.** `Why.TakesNoStartOfTrafficLateInAWindowForMoreLoad`, `Why.TellsOfMoreLoadThatComesInBursts`, `Why.DeniesNoSlowerTailOfAnotherEndpoint`, `Why.GivesANewEndpointsOwnShareOfItsTime`, `Words.SpeakOfAnotherThreadOnlyInAWaitForOne`, `Why.TakesNoPauseOfOneEntryTierAndNoChanceForMoreLoad`, and `Why.SaysNothingElseOfOnePlainCauseOrOfSteadyTraffic`, which allows no other phrase.
