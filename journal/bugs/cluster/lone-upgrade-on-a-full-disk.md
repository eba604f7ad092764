# A lone stitcher of 0.2.0 on a full file system did not start after the upgrade either

Found by an outside check of the fix for full disks.

**Cause.** The new identity and the second copy of the metadata each need a block, and 0.2.0 had set none aside. Results expire only once both are written.

**Fix.** The first start on an older folder removes drafts, spent logs, provisional results, roll-ups and the topology, in that order, until 128 KB are free. None holds a final result that is not elsewhere in the folder.

**Cost.** Long questions are slow until the roll-ups are made again. A program that takes every freed block at once can still get there first.

**Test.** `disks/lone_upgrade_on_full_disk`.
