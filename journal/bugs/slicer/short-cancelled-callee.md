# A callee was lost if its caller gave up within 10 ms

**Found by** the generated plans (`cancels` and `retries`).

**How it showed.** Up to 44% of graphs lacked the cancelled callee, and said `missing_callee`.

**Cause.** Input that was dropped within 10 ms passed for a farewell, even where frames showed a whole request.

**Fix.** A request that was surely owed a reply is kept. Such short ones from outside are now counted too.

**Test.** `LeftOnALoop.ACalleeIsKeptHoweverSoonItsCallerGivesUp`.
