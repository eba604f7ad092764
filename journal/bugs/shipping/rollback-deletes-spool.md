# A collector that was rolled back deleted the spool

Found by the outside check of the collector. 0.1.0 called all seven files damaged, and 27,591 events were gone.

**Cause.** The batch's version rose twice and the spool's stayed at 1, against its own comment.

**Fix.** The spool has version 2, on which both releases refuse to start. A `static_assert` ties it to the batch's version. Those releases look only at a stream's note, so no batch is written until the note is, and a note is replaced by a rename.

**Cost.** A new version of the spool. It must be delivered before a collector is rolled back.

**Test.** `Spool.NoBatchIsWrittenWithoutANoteThatStopsOlderCollectors`.
