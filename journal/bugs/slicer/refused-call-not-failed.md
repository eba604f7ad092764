# A loop that hung up after a refused call had not failed

**Found by** a check of the fix for hang-ups.

**How it showed.** Node.js closed its client's connection because the request's own call was refused or reset. None of 6 such requests was `failed`.

**Cause.** A client's FIN is no event, so a close after a poll may only follow the client's. Just an answer or a time-out explained such a poll.

**Fix.** So does a call of that request that its server closed or reset, or a connect that was closed unused within 25 ms. The hang-up must follow within 10 ms.

**The same mistake elsewhere.** nginx and HAProxy broke replies off at their own time-outs, and none of 6 had failed: closing the call made the slicer forget that the poll had timed out. That now counts too.

**Wrong guess.** With 250 ms for a refusal, clients that left nginx after 100 ms, while its connect hung, were failures. The two make the same calls.

**Cost.** One field in the checkpoint. A slower refusal is still missed. A client that leaves during the connect itself passes for a refusal: 1 of 600 that closed at once.

**Tests.** `FramedTurns.AHangUpAfterItsOwnCallWasRefusedOrResetHasFailed`; `graphs/refused_call_hangs_up`.
