# A replay that came back read an empty queue

**Found by** the sanitizer run of the gate, before any release.

**How it showed.** `Uplink::Gather` read freed memory.

**Cause.** It took the first waiting batch for granted. A replay's word that it is back is a new kind of call with no batch.

**Fix.** With no batch, there is nothing to gather, and the call goes at once.

**Cost.** None.

**Tests.** `Roster.AReplayThatArrivesAgainKeepsAStreamOfWhichNothingIsDue`, under the sanitizer.
