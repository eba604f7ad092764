# A callee that was filed late counted as a request

**Found by** a review of the fix for paused replies. The wider case was found while mending it.

**How it showed.** A server with no frames had once paused in a reply, and some later calls to it were requests of their own. So was every call to a thread that went on for 1.5 s after its reply, even in HTTP: 80 requests for 40.

**Cause.** The join forgets an answered call one window after its own. The slicer held such hops for up to 750 ms, or 2 s, and told the join nothing.

**Fix.** A hop is filed within 550 ms if frames have ended its reply and it has made no call since, or if its process's pauses are shorter than that.
Any other is told as open in each window, which keeps its call known. That notice has the flag `set_up`, so it is no hang.

| Option | Why not |
|---|---|
| File every hop within 550 ms | Replies with longer pauses would be cut, and chains of calls after a reply split |
| Keep every call for five windows | Each request's first hop is looked up in all of them, and the late callee would still miss its request |

**Cost.** A first call that comes over 550 ms after a framed reply is for no request. A hop that is still late leaves its request incomplete, with its path in place.

**Tests.** `WithNoFrames.AHopIsFiledWhileItsCallerIsStillKnown`, `.AHopThatMustWaitLonger..`, `FramedTurns.WorkAfterTheReply..`, `JoinTest.OneThatHasReplied..`; `graphs/work_after_reply`.
