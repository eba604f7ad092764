# A loop that a handler had blocked looked idle

**Found by** an outside check of verdicts.

**How it showed.** An asyncio handler made a blocking call with a timeout, and its callee turned slow. The requests behind it had 80% of their time as "waiting to be resumed", with no holder.

**Cause.** A socket with a timeout waits in `poll`, as libpq always does, and any poll of a loop counted as idle. With no timeout the holder was named, but not its callee: the input that ended a loop's wait was taken to be the last that it read in that turn, which was a held request.

**Fix.** In a loop that rests in epoll, a `poll` or `select` that no thread ends is a wait for a peer. What ends such a wait is the first answer that the thread reads.

**A wrong first try.** With only the first half, the verdict got worse: "52% queued for a worker" came before the callee, which had led with 56%. With both, the callee has 98%.

**A check of the fix** let the callee hang. `why` then named a sound database, to which other handlers had calls out: their answers lay unread, and a queue behind a wait for a peer passes to every such call. An open request whose answer has lain unread for 50 ms, or whose loop another's call has blocked so long, now waits for the loop. And the poll is told apart when it begins, since it may never end.

**What is left.** A loop whose own wait is `poll` or `select` cannot be told from its handlers. If the call times out, no answer leads to the callee, so the requests behind it name only the holder. In a pool of threads that is "sleeping in poll" (`verdicts/queue_behind_time_outs`). Calling it a wait for a peer would still put the queue first: a lead would have to start from a call, and not from an arrival.

**Cost.** Eight bytes for each thread.

**Tests.** `BlockedLoop`, `StuckTest.ARequestWhoseAnswerLiesUnreadWaitsForItsBlockedLoop`, `verdicts/blocked_loop_hangs`, `FollowTest.ARequestBehindABlockedLoopLeadsToTheAnswerThatFreedIt`, and `graphs/blocking_call_with_a_timeout`, which now wants the callee named.
