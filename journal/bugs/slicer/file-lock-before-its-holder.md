# A file's lock was blamed on a thread for the time before that took it

**Found by** the outside check of requests' graphs.

**How it showed.** Under a busy `flock`, 79 to 91% of the named wait went to the true holder. It is now 99%.

**Cause.** The waker was blamed back to its own last wait for that file. One that found the lock free had no such wait.

**Fix.** The slicer logs who has a whole file to itself, and blames by that log if it agrees with the wake.

**What is left.** Shared locks, and locks on parts of a file, still go by the chain of wakers.

**Tests.** `Holders.AThreadThatFoundAFileLockFreeIsNotBlamedForTheTimeBefore`.
