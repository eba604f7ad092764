# Streams that waited for a stitcher were shown as overload

**Found by** an outside check of operations.

**How it showed.** All three stitchers were stopped, and two came back. On an idle cluster `status` showed hosts as `slowed` and not `recovering`, and the alert advised more stitchers.

**Cause.** A stream was `slowed` whenever many batches were unsliced. After a restart its slicer stands at a checkpoint, and may not go on until the other holder has said how far was acknowledged.

**Fix.** Unsliced batches count only once the stream takes batches again.

**Cost.** None.

**Test.** `Overload.IsNotWhatStreamsHaveThatWaitForAStitcher`.
