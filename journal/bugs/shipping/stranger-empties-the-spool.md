# Another cluster at the same address emptied the spool

**Found by** our own reading (K18). It was a documented limit.

**How it showed.** While a cluster was away, another answered at its address. The collector went over, and the first cluster never got what had waited for it.

**Cause.** A rebuilt cluster and a stranger look the same, and any acknowledgement deleted a batch.

**Fix.** The collector still goes over, since a rebuild must work with no step on the hosts. But the files that were waiting stay, and the stream's note names the cluster that they are owed to. If the collector returns to that one, they are sent again.
What was made for the other cluster meanwhile is counted there as `copies_lost`, as before.

**Cost.** After a true rebuild those files stay until the spool needs their room.

**Tests.** `Losses.WhatWaitedForAClusterIsStillThereAfterAnotherHasHadItsPlace` and `Losses.WhatWaitedForAClusterThatIsGoneMakesRoomForNewBatches`.
