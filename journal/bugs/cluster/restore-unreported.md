# A restore went unreported, or was listed for good

**Found by** the outside check of the operator's tools.

**How it showed.** About 5,500 acknowledged events were gone with nothing `missing`, if half of the stitchers started first, or the copy was of 0.3.0. A restore that was reported was still listed three days later.

**Cause.** It took most members on copies at one seal, and half can move the seal. Folders from before 0.4.0 have no mark. Nothing expired the entries.

**Fix.** The burden of proof is turned round. The first member on a copy reports the restore as it joins, and any member of that time that runs on its own folder takes that back.
An unmarked folder is a copy if its identity was last written before it was born, as after `cp -a`, `rsync -a` or `tar`. The planner drops entries after a day.

**Cost.** A moved folder shows as a restore until another member is up.

**What cannot be seen** (K9, K74). A copy of 0.3.0 that did not keep its files' times, and a snapshot of whole disks, have the same bytes and times as a long stop. A move of all folders has the same as a restore, and is reported as one.

**Tests.** `Losses.OfARestoreHaveATimeHoweverItsStitchersStart`, `Losses.FoldersThatAreMovedOneAtATimeAreNoRestore` and `Identity.AnUnmarkedFolderIsACopyIfItWasWrittenBeforeItWasMade`.
