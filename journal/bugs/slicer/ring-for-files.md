# Every request that touched MariaDB was incomplete

**Found by** counting complete graphs in the suite's MariaDB scenario: 0 of 3,572, though all were exact.

**Cause.** Any `io_uring_enter` made a process's hops `unsplit`. InnoDB uses a ring for its files.

**Fix.** Only a socket transfer by a ring counts, or a sleep in one by a thread that reads requests and has none or several in hand. All 3,572 are complete.

**Cost.** Before Linux 6.3, a blocking thread that makes its calls through a ring has graphs that lack them and are not marked.

**Tests.** `FramedTurns.ARingLeavesRequestsInDoubtOnlyIfItIsForSockets`, `.OrIfItIsWhereTheLoopWaits`.
