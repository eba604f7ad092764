# A section's `cluster` did not beat `input` at the file's top

**Found by** the outside check of the readers.

**How it showed.** It was an error with no line.

**Cause.** The two were merged before anything was set aside.

**Fix.** The section is applied first, and then the top.

**Cost.** None.

**Test.** `Settings.ASectionSetsAsideWhatItExcludesAtTheTop`.
