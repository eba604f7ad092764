# A client that gave up on a stalled reply had not failed

**Found by** the outside check of the collector, as a lead, in 0.6.0.

**How it showed.** An outside client waited 3 s for the rest of a reply and left. Its request was `complete` and not failed, though the manual says that such a time-out is a failure.

**Cause.** Only a traced caller's own events could show that it had waited.

**Fix.** The server's events show it too. The reply had a length or was held up by a call, nothing had been written for a second, and the client was not holding it back. If the client then leaves or resets the stream, it has given up. If the rest is written after its FIN, TCP's answer decides, as for any late reply.

**What is left.** A client that gives up within a second cannot be told from one that wanted no more. A chunked reply with no call out may be a feed. Neither counts as failed.

**Cost.** A client that wanted only the head, and closes late on a stalled reply, now counts as failed.

**Tests.** `InTls.AClientThatWaitsInVainForTheRestOfAReplyHasGivenUp` and `graphs/ways_of_replying`.
