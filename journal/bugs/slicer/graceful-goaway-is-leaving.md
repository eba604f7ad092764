# A client that waited on after its GOAWAY was taken to have left

**Found by** an outside check of the protocols. Node's `session.close()` sends a GOAWAY and waits for its streams. Requests that the server then dropped were `complete` successes, and a reply that stalled for 14 s took 2 ms.

**Cause.** [An earlier fix](hang-in-a-stream.md) let any goodbye of an HTTP client stand for its FIN, for good. A GOAWAY cancels none of its sender's streams.

**Fix.** A GOAWAY no longer stands for the FIN, so a reply may stall and hang after it. An alert that is read by itself still does.

**Left open.** A GOAWAY still excuses a close (`graphs/graceful_goaway`). Excusing only one within 10 ms was tried and undone: Varnish and Apache read no more after a GOAWAY, the FIN straight behind it has no event, and 7 to 9 of 10 requests whose client had left were `failed`. A fix needs that FIN from the kernel.

**The same mistake** took the body `{}`, in a TLS record of its own, for an alert, so a hang-up on that request had not `failed`. A goodbye is now taken back when a frame of a request follows.

**Cost.** One more field in checkpoint version 8.

**Tests.** `InMidReply.AClientThatWaitsOnAfterItsGoodbyeMayHang`, `FramedTurns.ARecordOfAnAlertsSizeIsNoGoodbyeIfItEndsARequest`, `graphs/graceful_goaway` with `CASE=stall`; for the other side, `InMidReply.NorIfItsServerReadsNoMoreAfterAGoawayAndClosesLater` and `graphs/client_leaves_a_feed`.
