# Requests that the framer had missed passed for whole successes

**Found by** the outside check of clients' records. With a collector held up for 2 s, up to 3,320 of 5,200 replies of 500 were `complete` and not `failed`. An upload that spanned a restart was `complete`, with 4.6 s for 12.2.

**Cause.** The ring of excerpts fills before that of events. The slicer then went by turns, as it does for an unknown protocol, and so it did for the rest of a request that it had not seen begin.

**Fix.** A frame tells of each transfer that a server's framer lacked for want of room, and of an HTTP reply to no known request. That hop is `unsplit`.
Input that goes on for 300 ms on an older connection, with no frame and no reply so far, is `truncated`.

**Cost.** One event for each such transfer.

**Left open.** The upload is still listed by both streams. The second could leave out input that goes on from its start, but on a kept connection with no frames that is also how a whole slow request looks.
Only an HTTP reply would tell, and after 16 transfers of no known protocol nothing is copied. The statuses are [counted as lost](../collector/lost-frames-uncounted.md).

**Tests.** `FramedTurns.AnExchangeThatTheFramerMissedIsNotWhole` and the next, `test_each_exchange_is_framed_or_told_to_be_missed`, `collectors/pause_drops_statuses`.
