# Half of the stitchers went on from an etcd that had lost what the other half did

**Found** when the rebuild was designed, and made a condition of the first promise. The outside check of clients' records reproduced it.

**How it showed.** Two of four stitchers ran alone, etcd was put back, and the two others ran alone. 20,265 acknowledged events were lost, and two stitchers stopped.

**Cause.** Half of the members could always go on.

**Fix.** [They must first rule that out](../../cluster/who-may-go-on.md#halves).

**Cost.** If half are lost while the others restart or miss etcd for over 6 s, and some collector is not heard either, the cluster waits for one more stitcher or for `drain --force`.

**Tests.** `History.NoHalfGoesOnFromAnEtcdThatHasLostWhatTheOtherHalfDid`, and `NoBatchThatWasAcknowledgedIsLostIfStitchersGoOnFromAnEarlierEtcd`, which no longer excuses equal halves.
