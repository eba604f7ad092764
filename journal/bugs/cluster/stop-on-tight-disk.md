# A stop on a tight disk lost events with no count

Found by the outside check of the collector. With 100 MB free, a collector said that 40,004 events waited in its spool. None did, and `audit` had no loss.

**Cause.** The reserve of 128 MB refused the last write too, nobody looked at its result, and a successor dropped a stream that the cluster did not know.

**Fix.** The last writes may use half of the reserve. What still does not fit is in the stream's [count](../../cluster/counting-what-never-arrives.md), and the log says so.

**Cost.** A stopping collector may take half of the disk's reserve.

**Test.** `Losses.AStopOnATightDiskLosesNothing` and `Losses.AStopOnAFullDiskIsCounted`.
