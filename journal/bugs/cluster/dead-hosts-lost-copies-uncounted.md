# Events that lost both copies were not counted, if their collector had died

Found by the outside check of records: 25,367 acknowledged events left `audit` with no trace.

**Cause.** Only a collector's higher sequence number showed the loss. The empty owner ended the stream at its own mark.

**Fix.** Any stitcher that hears an active owner report less than it knew writes the higher mark into the tenure. The planner ends the tenure there, as `copies_lost`. Only the owner still decides when it ends,
or a batch could be acknowledged behind the end. If every stitcher that knew has restarted too, no number exists, and the loss is one `unclean_end`.

**Cost.** One more field in a tenure, and one write to etcd for each stream that has lost both copies. Its time was not measured.

**Test.** `Losses.OfBothCopiesAreCountedThoughTheCollectorHasDied`.
