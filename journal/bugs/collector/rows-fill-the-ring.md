# PostgreSQL's rows filled the ring of a starved collector

**Found by** `test_pipelined_postgres`, which failed now and then under heavy load. With the collector frozen it always did: 10 to 19 of 21 queries had frames.

**Cause.** Until the collector gives an order, the kernel walks a connection as if it were HTTP/2. Rows passed for the header of a very long frame, and a walk was exempt from the cut to 512 bytes
in a ring that is half full. So 6 MB of rows filled 2 MB, and every connection on that CPU lost its frames.

**Fix.** Only a trusted walk, in a frame of a likely length, is exempt. The test also waits for the backends' goodbyes now, and not for 0.2 s.

**Cost.** HTTP/2 that has lost its place may find it later in a crowded ring.

**Test.** `test_pipelined_postgres[True]`.

**Wrong guesses.** Spinning neighbours did not bring it about in 24 runs. Exempting any walk with some trust changed nothing, since rows earn that.
