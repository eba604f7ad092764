# An upgrade moved final blame between holders

**Found by** the second outside check of the operator's tools.

**How it showed.** On crowded CPUs, up to 17% of the time in a final `blame` or `stacks` changed rows at the upgrade, and a little more with each new disk.

**Cause.** Only windows' summaries are final. Roll-ups and answers fold them anew, and the fold had gained a step: a holder's pid goes before its name. A new disk makes its roll-ups again, so they changed too.
Old labels that may name a file were also dropped before the fold, which made some rows heavier than they had been.

**Fix.** A sum of nothing but old summaries or old requests is folded by the old steps. Doubtful labels are hidden after the last fold.

**Cost.** Old ranges do not get the newer step, so like processes that hold a lock in turn stay unnamed there. A range that spans the upgrade is folded by the new steps.
Roll-ups of old results that a new disk makes have files' names in them, as the windows below them do. No answer shows them.

**Tests.** `test_final_blame_stays_when_a_new_disk_rolls_it_up_again` compares with what both releases print. `Summary.OldOnesAreFoldedAsTheyWereSealedUntilANewOneJoinsThem`, `Summary.AnOldRollUpComesOutAsItDidWithItsFilesNames`, `clusters/old_blame_moves`.
