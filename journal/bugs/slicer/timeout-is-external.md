# A lock wait that timed out was `external`

**Found by** the outside check of requests.

**How it showed.** A PostgreSQL update that waited for a row until `lock_timeout` was 99.7% `external`, with no peer. So was a `pg_sleep` that `statement_timeout` ended.

**Cause.** Every read of a descriptor that is no connection, pipe or file was taken for a datagram. PostgreSQL's alarm handler signals its own signalfd, and reads it.

**Fix.** A read with no address, of 8 bytes or of whole 128-byte records, is a timerfd's or a signalfd's. The sleep before it is a `sleep`, unless it had no timeout and a signal ended it: then only
another process's signal was meant to end it, which is how such servers wait for locks. An open call still comes first. The sizes are the kernel's interface, so old recordings gain too;
a new kind of object from the collector would have left them wrong.

**Cost.** None measured. The lock has no holder, since nobody woke the waiter. A wait for a client's `COPY` data that an alarm ends is called a lock too.

**Tests.** `Endings.*` in `path/endings_test.cc`, and `graphs/timeout_is_external`.

**An outside check of the fix** found that a periodic timerfd now hid a wait for a UDP peer. Ticks since the question was sent are taken as part of that wait. A parallel query that `statement_timeout` ends is still
called a lock, since nobody has woken its leader: `Endings.AWaitForWorkersThatAnAlarmEndsIsNoLock` is expected to fail.
