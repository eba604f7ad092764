# A restart made a passing shortage of disk count at once

**Found by** the outside checks of the core and of the operator's procedures. A cold backup on the same file system, removed 10 s after the start, cost 29% of history.

**Cause.** The room of the last minutes was kept in memory, so after a start the first reading of free space decided.

**Fix.** For the first two minutes, all that is stored has room, and the usual share applies only to what is free. That needs no file, so it holds after an upgrade too.

**Cost.** A stitcher that starts on a file system that stays full makes room two minutes later.

**Test.** `Allowance.AShortageAtTheStartTakesTimeToCountToo`.
