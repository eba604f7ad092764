# A routine GOAWAY made failed requests that no client saw

**Found by** the outside check of HTTP/2: behind nginx's `keepalive_requests`, 2,014 of 2,000 were listed, and 14 had failed.

**Cause.** Streams past the last that a server takes were reset or closed on, though clients send them again unseen.

**Fix.** Their reset has the flag of a goodbye, and leaves no hop unless a call was made for it. Later streams get no frames. The caller misses no callee there.

**Cost.** None.

**Tests.** `InMidReply.AStreamThatItsServerTurnsAwayIsNoRequest`, `Http2.CancelsOnlyWhatIsOpen`, `graphs/goaway_is_failure`.
