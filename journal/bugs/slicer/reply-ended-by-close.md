# A reply with no length ended at its last write, though its client waited for the close

**Found by** the outside check of the requests: requests of 500 ms were listed as 0 ms, and behind a proxy the time was the proxy's `wait`.

**Cause.** Such a reply ends at a `close` or a `shutdown`, and no event told of the second. Stretching every one to its close [had been wrong](paused-reply.md) for that reason.

**Fix.** The kernel side names the socket of a `shutdown` for the framers. If such a reply is open, the collector reports the call as a close, and flags it, the close, or the client's read of the end.
The slicer stretches only to a flagged event, so older collectors' streams are cut as before.

A `shutdown` of the reading side was taken for a FIN, so an arrival after it ended a byte early. The flag that only a FIN sets is now checked too.

**Cost.** One look-up for each `shutdown`, close and end of input.

**Tests.** `FramedTurns.AReplyWithNoLengthLastsUntilTheCloseThatEndsIt`, `Http1.KnowsAReplyThatOnlyTheCloseWillEnd`, `graphs/reply_ended_by_close`, `collectors/arrival_after_shutdown`.
