# A parallel query was a `lock`

**Found by** the outside check of requests.

**How it showed.** One PostgreSQL connection alone, whose leader only waited for its workers, had 98% `lock`.

**Cause.** Any poll that another process's signal ended was a wait for a lock.

**Fix.** If the sender was started during the request and has no requests of its own, the wait is `ipc`, and names that worker and what it did. Asking only whether the sender serves requests was
rejected: a vacuum that holds a table's lock serves none either.

**Cost.** None measured. A background job that starts during a request, and takes a lock that the request then wants, is `ipc` with the right holder.

**Tests.** `Endings.ASignalFromAWorkerThatWasStartedForTheRequestFreesNoLock`, and `graphs/parallel_query`.
