# Acknowledged events that lost every copy showed in no count

Found by the outside checks of clients' records and of operations. A closed stream lost both disks and stayed `closed`. After a restore from backup, 104,000 events were gone. Both times `audit` said balanced, with no loss.

**Cause.** Only a collector's append could raise `copies_lost`, and that only ended the tenure at the lower mark. Nothing counted the difference.

**Fix.** An owner that is short of an ended tenure's mark reports it, and holds the windows until that is recorded. A stream that opens beyond its mark has the hole counted from its first batch. Both go to `lost.copies_lost`, and the audit does not balance. The count is an upper bound while streams are open, since events that were already sealed are among those whose batches went. A stream that has closed since the backup is still not counted, since its collector has forgotten it: `Losses.ARestoreCountsAStreamThatHasClosedSinceTheBackup` shows that.

**Cost.** Windows wait until such a loss is recorded, and the count is only an upper bound while streams are open.

**Test.** `LostCopies.OfAStreamThatHasEndedAreMarkedAndCounted`, `Losses.WhatARestoreFromBackupTakesAwayIsCounted` and `Losses.ARestoreCountsAStreamThatBeganAfterTheBackup`.
