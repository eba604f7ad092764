# A job that is passed on twice

**Problem.** In Gitea one goroutine pops, a second gathers messages for 100 ms, and a third runs them. Nothing is acknowledged. A job stayed on the second, so it ended as its work began. In one recording of a busy machine, 199 of 1,259 jobs had no doubt, and none of those had its work.

| Option | Verdict |
|---|---|
| A doubt for each job whose runner made no call and spent under 2 ms | Kept, for first jobs and for threads. Alone it leaves every end wrong |
| Pass the job on at each wake | No: a worker that uses Go's HTTP client wakes a goroutine that only writes |
| **Learn that a task is a go-between, from one job whose calls all end after it rests** | Chosen. Its messages then wait with the fetcher's, and the task that it wakes or starts runs them. Several are `unsplit` |

| Step | Gitea's jobs with no doubt |
|---|---|
| The go-between | Three queues of five never learnt it, since the fetcher's `SREM` counted as an awaited call. The others' jobs took 1 to 2 s at the median |
| The broker's calls do not count. A timer that wakes a worker with the stack at which it gets work ends its job | Medians of 39 to 756 ms. Those seconds had been the worker's idle timer. 39 jobs still had no work |
| Nor do they count as a sign of work | 684, and each has its work: in three queues all have the same number of callees |

Of those 684, 547 end within 20 ms of their last callee, and 681 within 0.5 s. Gitea logs no bounds, so the lab has two imitations with 61 jobs each.

| Worker | Before | After |
|---|---|---|
| `go_relay` | 19 right, 35 not told apart, 6 without their call | 60 right, and the first is not graded |
| The same, gathering for 70 ms (not kept) | 40 without their call, 6 with wrong bounds | None without. 2 first jobs have wrong bounds, and 44 are not told apart |

A thread that stands in between is not followed, and its jobs have the doubt `guessed_bounds`.

**Tests.** `GoBetween.*`, `Works.AThreadThatRestsAtOnce..`, and `go_relay` in `tests/test_queues.py`.
