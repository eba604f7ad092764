# A mutex wait that timed out had no holder

**Found by** the outside check of requests.

**How it showed.** One thread held a mutex for 200 ms at a time, and requests gave up after 50 ms. It got 5% of their waits.

**Cause.** A hold was recorded only at its release, which came after the request had been filed. The owner that glibc stores in a mutex was used only for requests that still hung.

**Fix.** A wait that times out records the hold so far, for the thread that was last let through or else the stored owner.

**Cost.** One search of the host's threads for each hold that times a waiter out. musl's and Rust's plain mutexes store no owner, so theirs is named only if it had itself waited.

**Tests.** `Endings.MutexWaitsThatTimeOutHaveTheirHolder`, and `graphs/timed_lock`.

**The first fix named a reader that had left,** an outside check found: a read-write lock can be released with no system call. Only a lock that stores its owner is now recorded so.
