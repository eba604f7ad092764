# A damaged record ended a stitcher, and a bad block kept it from starting

Known from the check of our assumptions about disks.

**Cause.** Only a start, with its new incarnation, makes a node distrust its logs. And a start read each segment whole, so one `EIO` failed it for good.

**Fix.** `stitch serve` runs itself anew in the same process. A start reads such a segment block by block, and what fails again counts as damage. A lone stitcher still refuses, since the error may pass and it has the only copy.

**Cost.** The stitcher is away for as long as a start takes.

**Test.** `disks/damaged_record` and `BadDisks.ALogThatCannotBeReadKeepsNoStitcherFromStarting`.
