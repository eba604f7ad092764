# Requests vanished after Jetty's upgrade to HTTP/2

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** Of 100 requests by Java's own client, one was listed.

**Cause.** Jetty 9's 101 has no `Upgrade` header, so the connection passed for a WebSocket.

**Fix.** If the 101 names no protocol, it is the one that the request asked for.

**Cost.** None.

**Test.** `Http2.FollowsA101ThatNamesNoProtocolIfTheRequestDid`.
