# A client that waited on after its GOAWAY was taken to have left

**Found by** an outside check of the protocols. Node's `session.close()` sends a GOAWAY and waits for its streams. Requests that the server then dropped were `complete` successes, and a reply that stalled for 14 s took 2 ms.

**Cause.** [An earlier fix](bug-hang-in-a-stream.md) let any goodbye of an HTTP client stand for its FIN, for good. A GOAWAY cancels none of its sender's streams.

**Fix.** A GOAWAY excuses only a close that follows within 10 ms, since an alert that is read together with it has no frame. An alert that is read by itself still stands for the FIN.

**The same mistake** took the body `{}`, in a TLS record of its own, for an alert, so a hang-up on that request had not `failed`. A goodbye is now taken back when a frame of a request follows.

**Cost.** A server that drops a request within 10 ms of such a GOAWAY has not `failed`. One more field in checkpoint version 8.

**Tests.** `InMidReply.AClientThatWaitsOnAfterItsGoodbyeSeesHangsAndFailures`, `FramedTurns.ARecordOfAnAlertsSizeIsNoGoodbyeIfItEndsARequest`, `graphs/graceful_goaway`; for the other side, `InMidReply.NorLongAfterAnAlert` and `graphs/client_leaves_a_feed`.
