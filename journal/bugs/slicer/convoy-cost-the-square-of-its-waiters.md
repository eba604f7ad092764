# One host's lock convoy overloaded the cluster, and a burst of waiters was dropped

**Found by** the outside check of the limits. 500 threads queued for one mutex, at 0.2 M events a second. That cost 3 cores and 1 GB in each stitcher, and slowed the healthy hosts. And of 19,500 requests that replied together after such a wait, up to 2,071 were dropped as `over_limit`.

**Cause.** Each waiter's hop had a segment for up to 256 holders. So summaries had a row for each pair of waiter and holder, and a window's 4 M parts were used up by 15,600 hops. The walk itself also explained up to 2,048 spans of the lock for each hop, at 65 ns each.

**Fix.** [Light holders are put in groups](../../slicer/groups-of-holders.md), and a mutex's short holds are summed in a tight loop.

**Cost.** In a hop with over 32 held segments, a holder with under a 32nd of the wait has no `tid`.

**Tests.** `Convoy.*`, `Groups.*` and `Scenes.AGroupHoldsALockForTheRequestsOfItsWitnesses`.
