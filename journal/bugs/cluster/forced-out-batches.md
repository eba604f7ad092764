# A forced-out disk that came back did not hand over its batches

**Found by** reading what `drain --force` gives up.

**How it showed.** Both stitchers of a stream were gone, and one was forced out. It was started again while a late host still held up the seal. It handed over its results, and its unsealed events counted as `copies_lost`.

**Cause.** The new owner ended the stream's slicer at once, and the cluster forgot who had held it. The returning disk then dropped its copy.

**Fix.** The tenure remembers its missing holders, and its slicer is ended only when the seal would otherwise wait for it. If a holder returns before that, the owner fetches from it, and the tenure's end moves up to where
the collector went on. A disk whose address a new one has taken is treated alike.

**Options.** Keeping the stream open would have kept its host out of fresh answers for up to 15 minutes, and undone the force. Taking back an end that the join has relied on needs a new slicer under an old id, and a way
to lower its progress everywhere. Putting the end off needs neither.

**What cannot be mended.** Once the seal has passed those windows they are final, and the force was the order to pass them.

**Wrong guess.** At first the waiting tenure was a late host to `status` and `why` as well, so they named healthy hosts. An outside check of this fix found that. It now counts as missing only in its own windows.

**Cost.** While it waits, a stream that had closed has no `copies_lost` yet. A running stream is still cut in two there: requests that were open stay incomplete, and `status` lists the first part as `copies_lost`, with no events lost.

**Tests.** `ForcedOut.AStitcherThatReturnsHandsOverItsBatches`, `ADiskThatIsFoundBeforeTheSealPassesLosesNoEvent`, which passed 40 seeds, and `ADiskThatIsNotFoundHoldsUpTheSealNoLongerThanTheLateHost`.
