# A reply that paused over a gap was quick and complete

**Found by** an outside check of the protocols: 12 of 12 had 3 ms for 1,000, with no flag.

**Cause.** After a gap no frame ends a reply, so its hop ends at its last write. That was before the gap, which so did not touch it.

**Fix.** A gap touches every hop whose reply has begun and not ended.

**Cost.** Such a request is still too short, but incomplete. So is a feed in its first 10 s.

**Test.** `InMidReply.OneThatPausesOverAGapIsNotWhole`.
