# A goodbye in an unknown protocol made its request incomplete

**Found by** the review of the limits. None of 30 graphs was complete, and a prompt server made no difference.

**Cause.** The server rightly made no hop of the goodbye. But the caller had made a call of it, to a traced server, so the join missed a callee.

**Fix.** A small unframed call whose connection is closed with no wait for an answer names no server. A callee that did work for it is still found by its position.

**Cost.** None.

**Tests.** `WithNoFrames.ACallersGoodbyeAwaitsNoCallee`, and `slow_goodbye` in `tests/known/graphs`.

**Wrong guess.** The limits blamed a server that was slow to read.
