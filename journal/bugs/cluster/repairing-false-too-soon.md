# `status` claimed copies on disks that were gone

**Found by** three outside checks: of clients' records, of the operator's procedures and of the readers.

**How it showed.** With etcd away, or most members dead, or in the first second after a disk was replaced, `repairing` was false and streams showed two
copies. Replacing the next disk, as the manual then allows, lost 21 of 21 final windows.

**Cause.** Copies were counted by the `live` mark in etcd, which takes a planner, a majority and etcd to change.

**Fix.** A copy counts only if its holder is heard, and a stream whose owner or follower is unheard is `recovering`. Before a stitcher says that
nothing is being repaired, it calls every live member, and each must answer that its own survey of this epoch found everything whole.

**Cost.** `status` and `/metrics` of a sound cluster take one beat to each member, and wait up to 1 s for one that has just frozen.

**Tests.** `Repairing.IsTrueFromTheMomentThatADiskIsGone` and `Drains.ByForceWorkWhenMostStitchersDieTogether`.
