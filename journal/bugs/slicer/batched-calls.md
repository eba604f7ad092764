# The first reply of a batch got all its calls

**Found by** our own list of limits. A thread that read two requests and made both calls before either reply gave the first both, and the second none.

**Cause.** Nothing marks where it went from one request to the next.

**Fix.** If a reply with no calls comes straight after another, the earlier request keeps as many as is usual for its endpoint, and the later takes the rest, as `inferred`. The mean number of calls does not depend on who got them,
so this cannot teach itself. It is not done if the later request's endpoint has gone without a call in the last minute.

**Wrong guess.** The first fix went by the whole process. The outside check of it found health checks behind waitress that took three of the five calls before them.

**Cost.** If an endpoint's first request in a minute with no calls is answered straight after one with more than is usual, it gets the surplus.

**Tests.** `Mends.RepliesInARowShareTheCallsBeforeThem`, `NoCallsAreSharedWhereRequestsOftenMakeNone`; `Endpoints.ThatMakeNoCallTakeNoneFromTheReplyBefore`; `graphs/batched_calls`.
