# Two states claimed more than was seen

**Found by** the list of known bugs.

**How it showed.** `why` was `calm` while no status was visible and all requests failed. A new endpoint's first long polls were a `hang`.

**Cause.** Both had a doubt in the sentence, but programs and alerts read the state.

**Fix.** Both are `too_little_data`. Idle requests of an endpoint that has never finished one are a hang once they are 65 s old.

**Cost.** A service whose statuses are never visible is never `calm`. A true hang in an idle wait at such an endpoint alerts a minute later, and first polls of over 65 s are still a hang.

**Tests.** `Why.CountsFailuresOnlyAmongStatusesThatWereSeen`, `Why.DoesNotKnowWhetherTheFirstLongPollsHang`, `verdicts/first_long_polls`. The first two expected the old states.

**The half about polls is undone.** The outside check of the fixes made every request of a new route block on a Python lock. With 133 stuck for 27 s, `why` said `too_little_data`. A hidden deadlock is worse than a hang that says it may be polls, so `verdicts/first_long_polls` is an expected failure again.
