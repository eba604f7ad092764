# A hang in the database was blamed on the JVM's compiler

**Found by** a blind round. A synchronous standby died, commits hung, and they filled Tomcat's 10 connections and then its 200 workers.

**How it showed.** 83% was "C1 CompilerThre on app-1 waiting to be resumed", on the evidence of one open hop.

**Cause.** There were two.

- A request had woken the compiler just before it hung. Of the threads that had its job, the one marked last counted as its worker.
- A queue for workers led on only to open hops that were in no queue. So it skipped the workers that waited for a connection, and that one hop got all of it.

**Fix.** A thread that only a wake ties to the request, and that sleeps again for nothing known, ranks last. A queue for workers is followed through those that wait for
a pool's place. Now 100% is PostgreSQL's wait on db-1. The first causes of the round's other recordings are not affected.

**Still missed.** The standby is not named, so the answer is vague. A backend awaits it in `epoll_wait`, and the recording has no stack of a sleep that has not ended.
The baseline shows that such waits used to end with the standby's answer. Saying so was considered and not built: backends that hang on a row lock would look the same,
and their healthy standby would be blamed. The deciding fact is the sleeper's stack (`SyncRepWaitForLSN` or `ProcSleep`), which the collector would have to take.

**Tests.** `StuckTest.AThreadThatARequestOnceWokeIsNotItsWorker` and `Hangs.FollowAQueueThroughWorkersThatWaitForAConnection`.
