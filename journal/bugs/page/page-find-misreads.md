# Find did not repeat a search, and misread its address

**Found by** the outside check of the page.

**How it showed.** `failed=false` ticked "Failed only", `entry` was ignored, and a second press kept the old result. Outside the results it searched "03:00:00 – 03:00:00", and "Mostly" counted one thread of a lock.

**Cause.** A view was made only when the address changed. The others were slips.

**Fix.** A form always makes a new view, and the slips are mended. It cost nothing.

**Test.** `tests/known/page/find_does_not_repeat.py`, `tests/known/page/find_misreads_address.py`.
