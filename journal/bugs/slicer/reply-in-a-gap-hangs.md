# Slow requests that ended in a gap were a hang

**Found by** the outside check of clients' records, in 0.4.0.

**How it showed.** Requests of 5 to 7 s were listed at 51 s, and `why` blamed a healthy callee for a hang.

**Cause.** What had waited for longer than a gap lasted was taken to outlast it. The survey says nothing of a connection that was closed there.

**Fix.** If the survey has not found the client waiting within a second of the gap, the hop is in doubt: it is no hang, and ends with the gap. A later report takes that back. After a gap in the spool no survey is made at once, so a true hang may be unlisted for up to 8 s. Unix sockets and multiplexed connections are as before.

**Test.** `Gaps.UnlessTheSurveyFindsNoClientWaiting`.

**Later.** One run still listed a request of 4.5 s as 45 s, and was not repeated. By reading, a hop ended with the gap only if none of its jobs had a later step, and another thread's read of its call's pooled connection is such a step. A hop that the survey never found now ends with the gap in any case (`Gaps.NorDoesItGoOnBecauseAnotherUsesTheConnectionOfItsCall`).

**Later still.** Those 45 s are when a hop in doubt is given up, and it then ended with the *last* gap. A small ring overflows again and again, and only 16 gaps are remembered. The hop now keeps the gap after which the survey first missed it (`Gaps.AHangThatEndedInOneDoesNotGoOnToLaterOnes`). The cause was found by reading: the script did not fail before this change either.
