# A returned host's requests were `complete` without their callee or endpoint

**Found by** the outside check of the core from clients' records: 20 of 20 requests, just after the cut of a host that was retired and came back before the seal.

**Cause.** Its [new slicer](../cluster/returning-host-is-background.md) lacks the ids that were defined before the cut and not used again within what it reads ahead. It passed over their events in silence.

**Fix.** In its first period of definitions, a write to an unknown object marks the process's open requests `gap`, and so does an unknown endpoint.

**What is left.** Those requests still lack the callee or the name. To have them, the old slicer must not be ended until the seal reaches it, and the stream must go on in its old tenure. That was not built.

**Test.** `Foresight.DoubtsARequestThatCallsOnAConnectionWhichItDoesNotKnow`. `LateHosts.NorShouldItLoseThose` is an expected failure.
