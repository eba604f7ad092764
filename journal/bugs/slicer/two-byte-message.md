# A first TLS message of two bytes was taken for a goodbye

**Found by** the review of the limits: none of 20 requests was listed.

**Cause.** In TLS 1.3 it has the size of an alert, and health checks do send one straight after the handshake. The collector had to decide at once.

**Fix.** The collector leaves a client's first record to the slicer, which sees what follows. It was a goodbye if the server closes, or answers with an alert.

**Cost.** None. One that is read together with the handshake's end is still a goodbye, and stays one. A health check of TLS sends the same two records, and tickets follow both. Only the size of a further write differs, and it may be a ticket's too.
Taking it for a request would invent one for each such check, which is far more common.

**Tests.** `Tls.AFirstMessageMayHaveTheSizeOfAnAlert`, `WithNoFrames.AnAlertAfterAHandshakeIsNoRequestHoweverSlowlyTheServerCloses`, and `two_byte_tls_message` in `tests/known/graphs`.

**Wrong guess.** The server's alert after a real reply first undid that reply. Only an alert that is the first write counts.
