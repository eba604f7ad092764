# A recording that ended during a hang hid its cause

**Found by** an outside check of verdicts, with real servers, and by the suite's `lock_never_released`.

**How it showed.** A database hung and filled gunicorn's pool. From the recordings `why` said "edge waiting for 127.0.0.1:8001, with no known cause". A cluster that was asked about the same events named the database.

**Cause.** The end of a stream ends its open hops. Hundreds of requests then count as finished, and those that their server never read have no callee. They outvoted the few that were in the database, and made the hang look like a backlog that moves.

**Fix.** If a rise reaches the end of results that have ended, and most long requests there had no reply, the question is asked again as of just before them. If that is a hang, it is the answer.

**A wrong first try.** It held for a given range too. A check of the fix then saw a final answer change from `hang` to `rise` when a collector started again.

**What is left.** It looks back 2 s, so collectors that are stopped further apart get the old answer.

**Cost.** Such a question is answered twice.

**Tests.** `CutOff`, and `verdicts/hang_at_a_recordings_end`.
