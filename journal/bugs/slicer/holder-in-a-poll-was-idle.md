# A lock's holder that polled for an answer was taken for idle

**Found by** a first try on an unseen incident, `rwlock_reload`: a background thread of a JVM queries PostgreSQL under a write lock, and every request needs the read lock.

**How it showed.** The lock was "held by threads that were waiting for a CPU", which were other readers. The writer did not appear.

**Wrong guess.** That the chain in which each reader wakes the next hid the writer. `show` disproved it: of one wait of 391 ms, the writer had the last 79 µs, and nobody had the rest.

**Cause.** The walk back through wakers ends at a thread that was idle, since that held nothing. Any poll of a thread that never replies counted as idle. But Java awaits a socket's answer in `poll`.

**Fix.** A `poll` or `ppoll` counts as a blocking read does, if the thread reads no requests, its last write was a call, and no other thread ended the poll.

| Option, not built | Why not |
|---|---|
| Require that the next read is marked as an answer | Only an answer's first part is, and this one came in many, each after a poll |
| Keep the owner that the JVM names in each span | It changes the checkpoint's format, and helps only Java |

**Left.** A background holder that awaits its answer in `epoll` or `select` still counts as idle. A subscriber that polls for news, and then takes the lock in passing, can be blamed for its poll, as one that blocks in a read could before.

**Test.** `PollingHolder.*`.
