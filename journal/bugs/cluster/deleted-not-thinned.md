# On a full disk, a quiet system's summaries were deleted and not thinned

**Found by** the outside check of the cluster's core. A lone stitcher with `--disk 8M` kept 645 of 900 s, and all of them with `--keep-graphs 1s`.

**Cause.** Only results without graphs are thinned. Where graphs are smaller than summaries, nothing deleted them first, so nothing was due.

**Fix.** Thinning for room raises the graphs' floor too, to the end of a whole part. While a part waits for the thinner, summaries may pass their room by a tenth of the results' share. They also get the room that graphs do not use yet.

**Cost.** Such graphs go up to 256 s of history sooner than their summaries would have.

**Test.** `Thinning.ComesBeforeDeletingWhateverTheSizeOfGraphs` plays twelve mixes of sizes. It replaces two lines that only checked that thinning was wanted.
