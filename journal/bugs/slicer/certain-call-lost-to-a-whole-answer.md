# A call that had had no rival was taken from its request

**Found by** an outside check of the protocols.

**How it showed.** With plain nginx before gunicorn's sync workers on busy CPUs, 0.8% of graphs had another's callee or none, from 0.4% before [the fix for held requests](proxy-that-holds-requests.md).

**Cause.** That fix ranked an answer that awaits its close below a whole one, even if its call had had only one request to follow from. But nginx may begin its reply before the close.

**Fix.** Such a call stays with its request again. In six recordings the requests with two callees fell from 67 to 18, as many as before.

**Cost.** None was seen: 114 recordings of held and sleeping requests have the same numbers of wrong graphs.

**Test.** `Queues.ACallThatHadNoRivalStaysThoughItsAnswerAwaitsItsClose`.
