# Other programs' files cut the wait for every host to 15 s

Found by the outside checks of the core and of clients' records. One stitcher of four had a nearly full file system, and was even stopped. A host that was cut off for 25 s then lacked from 50 stored windows, and 55,638 events were `late`.

**Cause.** The planner asked whether any member's last heartbeat said "full". It asked neither how old that was nor what filled the disk.

**Fix.** A stitcher says whether waiting windows fill its disk, and only stitchers that are heard count. See [one rule for the wait](../../cluster/one-rule-for-the-wait.md), also for the cost.

**Test.** `Silence.ADiskThatOtherFilesFillShortensNoWait`.
