# A client that waited on after its GOAWAY was taken to have left

**Found by** an outside check of the protocols. Node's `session.close()` sends a GOAWAY and waits for its streams. Requests that the server then dropped were `complete` successes, and a reply that stalled for 14 s took 2 ms.

**Cause.** [An earlier fix](bug-hang-in-a-stream.md) let any goodbye of an HTTP client stand for its FIN, for good. A GOAWAY cancels none of its sender's streams.

**Fix.** In HTTP/2 a goodbye excuses only a close that follows within 10 ms. If the client has really left, its FIN tells the rest.
Going by the TLS alert alone was rejected: one that is read together with a GOAWAY has no frame, and frames do not say which of the two they stand for.

**Cost.** A server that drops a request within 10 ms of such a GOAWAY has not `failed`. One more field in checkpoint version 8.

**Tests.** `InMidReply.AClientThatWaitsOnAfterItsGoodbyeSeesHangsAndFailures`, `graphs/graceful_goaway`; for the other side, `graphs/client_leaves_a_feed`.
