# A replay that resumed within 10 s lost the recordings that had not begun

**Found by** the outside check of the cluster's fixes.

**How it showed.** 139 of 278 requests arrived, the rest were `late`, and the replay exited with 0.

**Cause.** Only an append takes back a replay's leave. A recording that was not due yet made none, so its stream was retired and the seal passed its times.

**Fix.** A replay makes an empty append on each stream as soon as it has opened them. If one was retired in between, it opens that again.

**Cost.** One more call for each recording.

**Test.** `Roster.AReplayThatArrivesAgainKeepsAStreamOfWhichNothingIsDue`.
