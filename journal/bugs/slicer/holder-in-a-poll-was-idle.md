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

**The first fix had faults,** which its author listed. A holder in `epoll` or `select` still counted as idle, and a subscriber that took the lock in passing was blamed for its poll.
Every kind of poll now counts, unless a hand-over at its end shows that the lock was another's.

**Tests.** `PollingHolder.*`, `Sleepers.ASubscriberThatTakesTheLockInPassingIsNotBlamedForItsPoll`.
