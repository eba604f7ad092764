# `stacks` and `samples` did not say that their range had partly expired

**Found by** the outside check of the readers.

**Cause.** `samples` dropped its note. Folded stacks logged theirs, which over HTTP put it in the stitcher's log.

**Fix.** Both return it, as every list does. It cost nothing.

**Test.** `tests/known/readers/stacks_lack_note.py`.
