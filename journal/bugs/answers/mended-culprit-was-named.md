# A mended culprit was named, and the present one was not

**Found by** the outside check of verdicts.

**How it showed.** db failed for 25 s, and then the bank for 15. Only db was named.

**Cause.** Failures were split only at a lull of 5 s.

**Fix.** They are split wherever their end has a culprit that their start lacks, found by halving.

**Cost.** Two more descriptions for each failure incident. Failures that are told as part of a rise are still not split.

**Tests.** `Overlaps.ACulpritThatIsMendedGivesWayToTheNext`.
