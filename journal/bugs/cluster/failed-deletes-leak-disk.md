# After a passing disk fault, one stitcher deleted the whole cluster's graphs

**Found by** a review of the design, and reproduced by the outside check of the cluster's core. One folder refused new files and deletes for 30 s. That stitcher then stayed `disk_full`, and the cluster's graphs fell from 32 s of history to 2 to 4 s.

**Cause.** The result store and the logs forgot files whose removal or renaming failed. `LimitedDisk` went on charging them, refused writes, and the refusals raised everybody's floors.

**Fix.** The account remembers such files and removes them later. One failure no longer abandons the rest of a sweep, and a log that cannot be retired is removed. A refusal that they explain is no shortage. See [the account](../../cluster/one-disk-account.md).

**Cost.** None.

**Tests.** `Retention.AFolderThatRefusesChangesForAWhileCostsNoResultAndNoRoom` and `LimitedDiskTest.AFileThatCouldNotBeRemovedIsNoShortageAndGoesLater`. A third of the simulation's failing disks now refuse such changes too.
