# The last request on a TLS connection lasted until the server's goodbye

**Found by** the outside check of the collector, in 0.6.0.

**How it showed.** Requests of 2 ms to Node.js were listed with 75 ms, as `complete`, if their client closed within 100 ms with no `close_notify`.

**Cause.** After a reply, the slicer looked for writes of control only in a connection's first 8 KiB.

**Fix.** Where plaintext is read, it looks at every write that no frame has announced. One that fails, or has the size of an alert or a key update, is no part of a reply either. Nor is plaintext that answers no request, such as a 400 for a body that was cut short.

**Cost.** A look ahead to the exit for each further write of a long reply inside TLS. The corpus takes no more CPU.

**Tests.** `InTls.AKeyUpdateOrAGoodbyeAfterTheReplyDoesNotLengthenIt`, `InTls.NorDoesAGoodbyeThatCannotBeWritten` and `graphs/ways_of_replying`.
