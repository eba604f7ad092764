# After `drain --force`, what collectors had spooled was `late`

Found by an outside check of the cluster, in 3 of 7 tries. Two of three stitchers died and were forced out, and up to 42,613 sound events were lost.

**Cause.** A collector whose acknowledged batches are gone ends its tenure as `copies_lost` with its next append, and then opens the stream again. In between nothing held the seal,
and the other hosts had all the outage's windows ready.

**Fix.** Such a tenure keeps its windows open until its successor is on the roster, or for 10 s, as one that ends at a damaged spool file already did. Once the collector asks, its open holds the seal.

**Cost.** If the collector dies just then, or its spool is empty and it is gone, results become final 10 s later.

**Tests.** `Losses.OfBothCopiesDoNotMakeTheSpoolLate` and `clusters/force_makes_backlog_late`.
