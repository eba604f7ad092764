# A clock that had been corrected still had a vote

**Found by** seed 132 of `RandomFaults.BreakNoPromise`, once a change to the balancer had shifted its faults.

**How it showed.** A stitcher was paused for 6 s. Meanwhile a peer's fast clock was corrected, and its own was set 7 s ahead. When it resumed, it confirmed a time that was 7 s wrong.

**Cause.** After a pause, the others' silence does not count, so their last beats passed for current. Two of three clocks then seemed to be ahead.

**Fix.** Once the time is confirmed, a close peer's beat that is over 2.5 s old has no vote.
