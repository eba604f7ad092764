# Windows that a returning disk had made whole were said to lack their host

**Found by** an outside check of the fix for forced-out disks, as a lead.

**How it showed.** After both copies of a stream were given up and one came back in time, the final windows had all its events, and named the host in `sealed_without`.

**Cause.** The stream's next tenure begins behind a loss, with no progress before it. That is also the mark of a stream that a restored cluster never knew, for which every open window lacks the host.

**Fix.** That rule leaves out a stream with an earlier tenure on the roster. If the disk never returns, that tenure's own end makes the absence.

**What stays.** The second or so at the cut is still named, and rightly: the next slicer begins with no open requests and no definitions.

**Tests.** `Absences.SpareWhatADiskHasHandedBack` and `ForcedOut.ADiskThatIsFoundBeforeTheSealPassesLosesNoEvent`.
