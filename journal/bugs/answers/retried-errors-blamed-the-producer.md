# Kafka's retried errors began in the producer

**Found by** the outside check of runtimes. The broker answered NOT_ENOUGH_REPLICAS, librdkafka retried for 2 s, and `why` said "the errors begin in api".

**Cause.** Retries come from the client thread's timer and belong to no request, so the failing requests had no call.

**Fix.** `FindFailingCallee` names a callee that newly fails most of its calls for no request, if the culprit's failing hops lack their usual call to it.

**Cost.** Four more reads of cached summaries for a verdict on failures. It is an inference: nothing shows that those calls are this caller's.

**Left open.** Those requests are still `complete` with no call, and their time is a wait for the client's thread.

**Tests.** `Culprit.IsACalleeThatNewlyFailsTheCallsWhichFailingRequestsLack`, and `kafka_errors_blame_the_producer` in `tests/live/verdicts`.
