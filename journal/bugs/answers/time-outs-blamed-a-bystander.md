# Two new rules for time-outs blamed the wrong tier

**Found by** the outside check of the fixes to verdicts.

**How it showed.** A tier stalled by itself past its caller's limit of 250 ms, while its database went from 2 to 70 ms. The errors were said to begin in the database. And a real time-out beside a parallel call that always says 404 was put on the caller.

**Cause.** The first rule followed the mean gain of all calls, however short each was. The second took any client error beside a call as the reason for its cancellation.

**Fix.** A callee is followed only if enough of its calls are slow enough to have used up the time. "Not found" cancels nothing.

**Cost.** None known.

**Tests.** `Culprit.OfTimeOutsIsNoCalleeThatIsOnlyALittleSlower`, `Culprit.OfTimeOutsIsNotExcusedByAUsualNotFound`.
