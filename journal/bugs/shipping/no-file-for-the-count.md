# A run was lost with no trace on a disk that could make no file

**Found by** the outside check of the chart, the units and the spool's disk.

**How it showed.** With no inodes left, a collector started and was stopped during an outage. It logged that the next would report 10,886 lost events, and nothing did.

**Cause.** The count is the name of an empty file, which needs no room but still has to be made.

**Fix.** If that fails, the oldest receipt is renamed instead.

**Cost.** A restore to before that receipt's stream gives a time for it, and no number.

**Not covered.** A spool that has no receipt, since no run has ever been acknowledged from it.

**Test.** `Spool.CountsWhatIsLostOnADiskThatCanMakeNoFile`.
