# A throttled Go service was "waiting to be resumed"

Found by the suite, in `go_throttled`. In three of five runs the first cause was a `wait` with no holder (60 to 67%), and the quota had 30%.

**Cause.** Handlers waited for a pooled connection, which another request's goroutine handed over. The chain of wakers went through whoever had run in between, and ended at a request that was younger than the wait.

**Fix.** If a process was throttled for most of a task's wait for another, and that task, its waker or its handler was left ready through 150 ms of throttling in a row, that time is `throttled`. The last 256 throttlings are kept, not 32. The quota is now first in all five recordings, with 65 to 97%.

Giving the quota only what the chain left unexplained was tried first. It reached 48 to 74%.
The rule first lacked its second condition. An outside check then found a service whose background work used up its quota: waits for a slow back end or a deadline went to the quota, 43 to 79%, where 5 to 17% was right.

**Cost.** Up to 4 KB for each throttled Go process. In one that cannot keep up with its quota, a wait behind a slow holder is put down to the quota too.

**Test.** `Tasks.AWaitForAnotherTaskIsTheQuotasOnlyIfThatKeepsTasksBehind`.
