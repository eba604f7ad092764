# An outage of the whole fleet gave hosts up

Found by the outside checks of the core, of clients' records and of operations. With `--silence-limit 20s`, a cut of 30 s between the cluster and all hosts gave up every one: 234 of 875 requests were whole in final windows. `--wait-for-hosts` passed a host that had been 4 s behind when such a cut began.

**Cause.** The limit did not ask whether other hosts got through. The wait asked only whether others were ahead. Refused hosts had a third timer, which asked neither.

**Fix.** All three go by one clock, which stands while no host is heard. See [one rule for the wait](../../cluster/one-rule-for-the-wait.md), also for the cost.

**Test.** `Silence.EitherTimerCountsOnlyTheTimeInWhichOthersGetThrough` stops and starts hosts at random, and counts the true time for itself.
