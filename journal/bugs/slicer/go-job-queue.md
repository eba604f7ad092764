# A Go job queue made complete graphs wrong

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** 11 to 17% of `complete` graphs had another request's call.

**Cause.** A worker is charged to the request that wakes it, and takes a queued job with no mark.

**Fix.** If a worker never reports back, a turn of several calls is `ambiguous` unless nearly all turns have that many. In that case 12 to 20% of graphs have the doubt. A request whose job waited in the queue still lacks that job's calls, with no doubt.

A wrong guess: four like turns in a row made a habit, and left 15 wrong.

**Test.** `Tasks.AWorkersTurnThatMayHoldAnothersJobIsInDoubt`.
