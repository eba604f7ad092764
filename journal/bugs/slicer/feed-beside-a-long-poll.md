# A quiet feed seemed to hang on its process's own long poll

**Found by** an outside check of the protocols.

**How it showed.** A Node.js server of HTTP/2 had quiet feeds of JSON open, and a job of its own that long-polled a queue. `why` said for about 8 s that a request hung, waiting for the queue.

**Cause.** The job's next poll came while a feed was open, and the assignment gave it to that feed. A streamed reply that stalls with a call out is a hang. Nothing remembered that the poll had followed the answer to an earlier one, since calls for no request are soon forgotten.

**Fix.** A call that follows such an answer, with no sleep or request between, is marked, as is one that follows its answer in turn. It is no evidence of a hang. The feed may still get its callee, as `inferred`.

**A check of the fix** attached a collector to a busy pool. The answer that was under way marked each later call of its worker, so exports that hung in their database were calm. The mark now needs a thread that reads requests, and the same peer.

**Cost.** A reply that a peer wakes by a pushed message, and that then hangs in a call to that peer, is no hang unless it has a length.

**Tests.** `Stalls.*`, `graphs/h2_feed_beside_a_job`.
