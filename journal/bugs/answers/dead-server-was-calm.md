# A dead server was "no rise"

**Found by** a check of the fixes to `why`.

**How it showed.** 21 s after the only server was killed, `why` gave its last requests' p99 in the present tense, and no alert fired.

**Cause.** The range ends with the last results, and nothing compared that with the seal.

**Fix.** A silence of 10 s, in which 50 requests would have come and which is twice any earlier gap, is the state `stopped`, with a metric and the alert `StitchRequestsStopped`. It is found in the longer blocks too, so it lasts up to 85 minutes. A tier that others still call, or that ran like a job, does not count.

**Cost.** A new value of `state`. The end of a load test is `stopped` too: with no traced caller, it leaves the same events as a dead server.

**First try.** A doubt at the end of a calm sentence. It raised no alert, and went after four minutes.

**A check of the fix** found two more. Any late host hid the outage, since the silence was measured up to the seal. And a proxy whose collector was stopped was called down, though its callees were busy. `Why.TellsAnOutageFromALateHost` and the test of a new proxy cover them.

**Not covered.** A cluster in which every stream has ended is answered as a recording is.

**Tests.** `Why.SaysThatSteadyTrafficHasStopped`, `Why.SaysThatTrafficHasStoppedAfterARise`, `Why.TakesNoJobsEndAndNoNewProxyForAnOutage`, and `verdicts/dead_server`.
