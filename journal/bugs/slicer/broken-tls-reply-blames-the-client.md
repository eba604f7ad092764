# A reply that its server broke off inside TLS was a success

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** 40 of 40 replies that uvicorn broke off were `complete`, `client_left` and not failed.

**Cause.** Only the first FIN said who had left. asyncio sends `close_notify`, and waits for its client to close.

**Fix.** The server's goodbye counts as its close, if the client was still there when that write began. The request ends at it, with or without a part of its reply. A later write shows that it was no goodbye. The collector no longer reports a record as one if a probe has seen its two bytes of plaintext.

**A wrong first try.** It asked whether the client had left when the write returned. On loopback curl answered before that in 1 to 3 of 40.

**Cost.** None. Recordings of 0.6.0 gain it.

**Tests.** `InTls.AServersGoodbyeBreaksOffItsReplyThoughTheClientClosesFirst` and the three after it, `Tls.TwoBytesThatAProbeHasSeenAreNoGoodbye`, and `graphs/ways_of_replying`.
