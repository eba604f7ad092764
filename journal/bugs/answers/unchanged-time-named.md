# Time that had not changed was named as the cause

**Found by** the outside check of verdicts.

**How it showed.** Four hosts took 90 ms each, and one got a lock of 40 ms. `why` said "67% sleeping, 33% the lock". The same came of a deploy that moved a tier, of another endpoint becoming the slowest, and of a new lock beside an old one.

**Cause.** One period's slowest requests were subtracted from the other's, though they were other work. A loss on one host never counted on another, and a loss whose thread was gone was spread over all of the host's locks.

**Fix.** A slow request is set against what the same work usually costs: see [like-with-like.md](../../answers/like-with-like.md).

**Cost.** No change of format. `why` goes over the rows a few more times.

**Tests.** `Gains.LeavesOut*`, `Gains.Takes*`, and in `verdicts/`: `one_host_of_four`, `moved_by_deploy`, `other_endpoint_tail`, `usual_lock_and_new`.
