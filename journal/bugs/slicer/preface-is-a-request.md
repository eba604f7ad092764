# A new HTTP/2 connection to Go's TLS server sometimes gave a request that nobody made

**Found by** the third outside check of clients' records: 400 connections with one request each gave 422.

**Cause.** Another goroutine wrote the server's settings before the library had handed over the preface. With no frames yet, that write passed for the reply to the read that brought it.

**Fix.** When a young connection's first HTTP/2 frame comes from inside TLS, and its last read has had such a reply, that turn is set-up.

**Cost.** None.

**Test.** `FramedTurns.SettingsThatOvertakeThePrefaceAreNoReply`.
