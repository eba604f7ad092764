# A slow mirror was blamed on nginx

**Found by** the outside check of estates.

**How it showed.** nginx reads a connection's next request only once the mirror has answered the last. When the mirror went from 2 to 100 ms, `why` said that nginx was "waiting to be resumed".

**Cause.** A wait in an idle loop was followed only for a request that the loop had read.

**Fix.** It is followed for an unread one too, if its connection had an earlier request. Without that condition, a check of the fix saw requests in HAProxy's accept queue give 29% of their time to an unrelated tier whose answers woke the loop. The loop must also reply itself: the suite's `puma_interpreter_lock` lost its holder's name when Puma's reactor, which only reads for a pool, was followed to whatever woke it. That showed a second fault: the verdict became "making 0.78 calls to shadow a request, was 0.21", where each request made one. A stored summary kept the count of calls only for routes that had time on the critical path, so any parallel call that turned slow looked new. It now also keeps the 32 commonest others of each band. Those calls are not timed, so a check of the fix saw eight calls in place of one hidden call blamed on their callee: a call's speed is now judged only in bands where it was on the path. Roll-ups of earlier releases' summaries are as they were.

**Cost.** A few bytes in a summary for each route off the path, and 8 in the slicer for each socket.

**Tests.** `FollowTest.ARequestThatAnIdleLoopLeavesUnreadLeadsToTheInputThatWokeIt`, `FollowTest.AConnectionThatIsNotYetAcceptedLeadsToNoOthersInput`, `FollowTest.ALoopThatOnlyReadsForAPoolLeadsToNoOthersInput`, `Summary.StoresTheCallsToATierThatIsNeverOnThePath`, `Why.CountsCallsThatALongerOneUsedToHide`, `verdicts/slow_mirror`.
