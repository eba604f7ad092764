# Calls of a cancelled gRPC request were no longer proven

**Found by** regrading the suite with two builds: `go_grpc_cancelled` fell from 71 to 67% of links proven.

**Cause.** A framed request with no reply now ends when its client leaves, and not with its last work. A call that was answered after a hop's end proved nothing.

**Fix.** If the runtime named the request, it is enough that the call began before the end. 83% are proven, and none wrongly.

**Two other falls were no bugs.** `netty_calls_on_any_loop` varies by recording: 87 to 95% on five, and the two builds average 92.0 and 92.1%.
A saturated pool whose workers poll, as waitress's do, stays `inferred`. Its old proof took any poll for the end of a job, and `Mends.APollBetweenTwoJobsProvesNothing` shows a case in which that is false.

**Cost.** None.

**Test.** `Tasks.ACallThatOutlastsACancelledRequestIsStillProven`.
