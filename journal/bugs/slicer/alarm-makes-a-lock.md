# Any wait that PostgreSQL's time-out ended was a lock

**Found by** a check of the fix for row locks that time out.

**How it showed.** With `statement_timeout`, a wait for parallel workers or for a client's `COPY` data was a `lock` with no holder.

**Cause.** A poll with no timeout that the thread's own alarm ends was taken for a lock, whatever else was known of it.

**Fix.** If the thread has found its client's socket empty, and has not written there since the sleep began, it waits for that client.
If it woke a process that then forked a worker, and that still ran at the alarm, the wait is `ipc` for the worker.

**Wrong guesses.** The empty socket alone made timed-out row locks `sleep`: PostgreSQL reads the signal only after it has sent the error and tried its client.
Any new process that reads no requests would include autovacuum, so the unit test now has the signal that starts the worker, and a twin in which another sends it.

**Cost.** Such a wait searches the host's threads once.

**Tests.** `Endings.AWaitForWorkersThatAnAlarmEndsIsNoLock` and the two after it, `.SoItIsIfTheSignalIsRead..`; `graphs/timed_out_copy`.
