# After `stitch etcd --recover`, a seal could be made again with other results

Known from the design of the recovery, whose first step asked the operator to rule it out.

**Cause.** If the surviving member lacked the last seal, and the stitchers that had shown it were away, the others had no evidence of it.

**Fix.** The recovery leaves a key, on which every seal is conditional. While it is there, a seal is made only after every member has answered with no later seal than etcd's. That seal removes the key.
Writing the key takes a revision, which nodes leave out, or it would hide one lost write.

**Rejected.** Showing a seal only when most stitchers have noted it: every final answer would wait for that, for the sake of a rare command.

**Cost.** After a recovery nothing is final until each absent stitcher is back or drained. An etcd that is recovered with other tools has no such key.

**Test.** `ControlTest.NoSealIsMadeAgainThatOnlyANodeOutOfReachHasShown`, `TheMarkOfARecoveryHidesNoLostWrite` and `Recovery.OfEtcdSealsNothingUntilEveryStitcherIsBackOrDrained`.
