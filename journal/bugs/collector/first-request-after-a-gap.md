# A connection's first request after a gap had no frames

**Found by** the outside check of clients' records, in 0.4.0.

**How it showed.** It was `complete`, with no endpoint and not `failed`. Its trace id was unknown too, so 23 of 2,672 `complete` graphs between gaps were wrong.

**Cause.** The framer took it to follow an unanswered request, and did not begin there. Had it begun, the bytes that the gap hid of the other side would have stopped it again.

**Fix.** The first request after a hole begins the count again, and what was missed of earlier replies is passed over. It cost nothing. Between ten gaps, 2 of 2,454 `complete` graphs are still wrong, for a cause that was not found.

**Test.** `Layer.TheFirstExchangeAfterAHoleHasItsFrames`.
