# Trackers, cancelled calls and callers were blamed for failures

**Found by** the generator of made-up incidents, in 94 of its first 400 seeds.

**How it showed.** A tracker that always answers 429 was first. So was a caller that passed errors on, or that ran out of time while it awaited its own callee.

**Cause.** A tracker was known only by calls that it had answered. Calls that were cancelled beside a failure counted as troubles, and thinned out their callee's real ones. A time-out stopped at the tier that was called.

**Fix.** A call that is left as another fails is marked so in its request. A callee that no successful hop calls gets only what is left, and nothing for a refusal. A time-out goes down to the callee that has most of the new time. An edge whose callees are as ever is no incident.

**Cost.** If a release adds a callee that refuses every call, and the caller turns that into errors, the caller is named.

**What is left.** Where nearly all successful requests tolerate the same trouble in other calls, the caller can still be named (seed 3).

**Tests.** `Culprit.IsNoTrackerThatHasNeverAnswered`, `Culprit.KeepsItsBlameThoughItsOtherCallsAreCancelled`.
