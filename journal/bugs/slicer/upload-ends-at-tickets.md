# An upload on a new TLS connection ended at the session tickets

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** On uvicorn, 40 of 40 uploads that took 300 ms and got a 500 were `complete`, with 1 ms, no status and no call. On Puma a POST of 2 KB did the same once.

**Cause.** Tickets look like data, so the slicer told them by their place: the hop had to lie in the connection's first 8 KiB, and its last read had to hold the handshake's end. But a probe places plaintext near the end of the socket's read, so a first read of 24 KB broke the first condition. Any second read broke the other, which fits the Puma case.

**Fix.** The frame that begins a connection's first request notes once whether its read had earlier bytes too. If so, no write is its reply until a plaintext frame begins one.

**Cost.** None. Recordings of 0.6.0 gain it.

**Tests.** `InTls.TicketsAreNoReply`, for nine sizes, and `graphs/ways_of_replying`.
