# The last stitcher could not go on from an etcd that had gone back

**Found by** the second outside check of the operator's tools.

**How it showed.** Two of three machines were lost, and the third's member of etcd had missed their last writes. `--recover` worked, but `drain --force` said that etcd was unreachable, and the survivor answered nothing.

**Cause.** A rebuild needs most members, and removing members needed a sound etcd.

**Fix.** While the store is lost, `drain --force` takes a silent member out of the rebuild's count, and the rebuilt state leaves it out. The stitcher that rebuilds then starts again, so that a collector with a later seal proves a restore.

**Cost.** The order is kept only in memory until the rebuild. The first of two such commands waits in vain, and says why.

**Test.** `History.AMinorityRebuildsEtcdOnceTheOthersAreForcedOutAndSaysWhatItMissed`.
