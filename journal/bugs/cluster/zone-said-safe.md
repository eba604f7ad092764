# `status` called a zone safe to lose while it had both copies of final results

**Found by** the outside check of the cluster's core. Two zones of two stitchers; other files left 40 MB free on the disks of one. `status` went on saying that the other might safely be lost. Losing it lost 29 of 37 final windows.

**Cause.** A join leaves out stitchers whose disks have no space, so both copies of new results went to one zone. The verdict came from the last survey of copies. Surveys rest for a minute unless some disk's condition changes, and free space was no part of that condition.

**Fix.** The verdict no longer guesses what may have changed. Each stretch and each thinned era records whether its copies may share a zone, and a seal that takes one says so in `together_in`. A survey counts only if it covers that seal, and a newer one wakes the repairers.

- The coordinator withdraws the verdict before it proposes such a seal, and as soon as the disks that it can use lie in one zone.
- Beats and the status ask for the results' health when they are made, where it used to be set every 100 ms.
- The roll call before a status needs every member's word on zones too. If one has a later state, that is read first, since a stream may have other holders in it.

**Cost.** A survey a second while results are sealed into one zone. A status may wait for one read of etcd.

**Not chosen.** Adding free space to the condition mends the one script. A disk that cannot be written, a stitcher that is short of CPU and an old placement lead to the same state.

**Test.** `Safety.WhatIsCalledSafeCanBeDestroyedAtThatMoment` in `lab/sim` makes disks nearly full, full, failing or slow, and wipes a disk or a zone at the first reply that allows it. Without the fix 2 of its 48 seeds lose results.
