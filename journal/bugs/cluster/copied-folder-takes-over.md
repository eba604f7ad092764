# A copied data folder took over from an original that it could not reach

**Found by** a reading of the design.

**How it showed.** A stitcher that was started on a copy of a folder, behind a broken link to the original, registered as that member. The sound original then stopped.

**Cause.** The copy asked only the original whether it ran, and took three unanswered calls for a no.

**Fix.** It then asks up to three other members for the number of the original's latest beat, a second apart, and exits with 2 if that keeps rising. Whether they "hear" it would not do:
a member that has just started gives every other the benefit of the doubt. An original that nobody hears is still replaced, as a dead one must be, and that counts as one disk rolled back.

**Cost.** A stitcher that moves to another address within a second of stopping starts a second later.

**Test.** `CopiedFolders.TakeOverOnlyFromAnOriginalThatNobodyHears`.
