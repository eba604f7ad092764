# A collector deleted the batches that a stitcher refused

**Found by** the outside check of the operator's tools. The forgotten stream was known (K10).

**How it showed.** A collector of 0.4.0 with stitchers of 0.3.0 lost all its events and its spool, counted as `spool_full`, `spool_damaged` and one `unclean_end` a second.
A host whose stream the cluster had forgotten lost its spool the same way.

**Cause.** `MALFORMED` meant "never", so the collector cleared its backlog and began a new stream. But a stitcher also says that of a version that it does not know yet, and said it of any old batch of a stream with no high mark.

**Fix.** No refusal deletes anything. The collector logs it, spools, and tries again every two seconds. A stitcher takes a forgotten stream from a collector, whose spool holds only what it has not seen acknowledged. It still refuses one from a replay.

**Cost.** An old stitcher waits for the host as for a silent one, so nothing becomes final until the upgrade, or its silence limit.
A copy of a spool that turns up after its stream's mark is forgotten adds its events to `acknowledged` and `late` again. They lie in final time, so no request counts twice.

**Not mended here.** Stitchers of 0.1.0 and 0.2.0 do not name their cluster, so a new collector never calls them and they do not wait for it. Its events are kept and counted, but are `late`.

**Tests.** `Shipping.WhatAStitcherCannotReadWaitsForItsUpgrade`, `ForgottenMarks.DoNotShutOutTheSpoolOfAHostThatReturns`, and `test_a_collector_that_is_upgraded_first_loses_nothing`, which `make live` also runs against 0.3.0.
