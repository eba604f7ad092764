# One stitcher's death hid all requests while a host was late

**Found by** the outside check of the operator's tools.

**How it showed.** One back end was late, and the stitcher that both coordinated and joined was killed, drained or given a new disk. Of 596 requests none was listed until the host came back, and `why` said that the healthy front had stopped.

**Cause.** Only the coordinator and the join's workers kept what was known of who calls whom, and a light load has one worker. With no such knowledge every root may be a late host's callee, and nothing is learned until a window is final.

**Fix.** The coordinator gives it to two more stitchers whenever it or the members change. A new coordinator already asked all.

**Cost.** Two messages of 8 bytes a fact, at most every 2 s while it changes.

**Test.** `LateHosts.WhoCallsWhomIsKeptByThreeStitchersThoughOneDoesTheJoin`. Killing each stitcher in turn on nine seeds never showed the bug in the simulation, where two nodes had a copy, so the test counts copies.
