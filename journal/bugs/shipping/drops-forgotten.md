# A kill erased the count of what a full spool had dropped

Found by the outside check of the collector. About 930,000 dropped events showed as one `unclean_end`. The limits also listed that a missing first or last file had no count.

**Cause.** The count lived in memory until a batch found room.

**Fix.** It is kept [in the spool](../../cluster/counting-what-never-arrives.md), with the stream's extent, and the successor reports it. That costs a rename and a sync of the folder each second during an outage.

**Test.** `Losses.DropsAreCountedAfterAKill` and `Losses.TheFirstAndLastFilesOfASpoolAreCountedIfTheyAreGone`.
