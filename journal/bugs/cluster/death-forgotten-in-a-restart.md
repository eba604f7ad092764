# A death could go uncounted if a stitcher died too

**Found by** our own reading (K22).

**How it showed.** A host was given up as silent, and its successor came with no spool. If the stitcher that admitted it died at once, the old stream stayed `silent` and never became an `unclean_end`.

**Cause.** The deaths that were yet to be counted were a queue in memory.

**Fix.** The write that admits the successor marks the old tenure. Whichever member plans counts those that are marked.

**Cost.** The count comes up to a second later.

**Test.** `Losses.OfAHostThatWasGivenUpAreCountedThoughTheStitchersDieAsItsSuccessorComes`.
