# Sliced records fill a small disk, and the seal stops

**Found by** the control of `disks/overflow_passes_disk`. It is open, and older than the changes to the overflow.

**How it shows.** A replay of 9 MB goes at full speed to one stitcher with `--memory 1G --disk 100M`. Its 2,400 requests last 20 s, with 100 calls each. The seal stops about halfway, and each step fails with "No space left within --disk". With 250M it settles in 5 s.

**Cause.** Each window's records list all open calls again, and about 70 MB of them go to disk ahead of the seal. That leaves no room for the next residue, of about 14 MB, beside the last.

**Tried.** Slicers that the seal does not await were made to wait while the disk is short. The records still took as much. A job of 16 batches counts only once it has ended, which may be why. Next: end a job by the bytes that it has made, or drop records that can be sliced again.

**Test.** `tests/known/disks/records_fill_the_disk.py`.
