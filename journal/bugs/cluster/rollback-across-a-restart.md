# Final windows changed when etcd went back across a restart

**Found by** a reading of the design, and reproduced by the outside check of clients' records.

**How it showed.** A stitcher was killed just after a seal, and etcd was put back from a copy. The same time was sealed again: one window went from 29 requests to 39.

**Cause.** What a node had seen of etcd was saved once a second, so the last second's seals were shown and not remembered.

**Fix.** A seal that makes more final is saved to the identity file before the node uses it. The wait ends after 500 ms, and is skipped while a save hangs, so a bad disk
stops no seal. A stamp whose version and revision disagree with the node's copy also stops it. etcd's revision is now noted only once the store is known to be this
cluster's: a moment at a wrong one used to leave "it has gone back" at the right one.

**Cost.** Each stitcher writes and syncs that file for each seal, about twice a second, and final results come later by that time.

**What remains.** `stitch etcd --recover` from a member that lacks a write is noticed only by stitchers that saw the write, or hear one that did.

**Tests.** `ControlTest.ASealThatWasShownIsRememberedAcrossAPowerCut`, `AHungDiskHoldsUpNoSeal` and `AMomentAtAnotherClustersStoreLeavesNoTrace`.
