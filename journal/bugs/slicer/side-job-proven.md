# A pool's background job was proven to be a request's

**Found by** the outside check of requests. A Java server answered `/mail` with 202 and left its calls to the pool that serves `/pay`. 34 of 826 proven links were wrong, in `complete` graphs.

**Cause.** All that a worker did between a sleep and a reply was proven to be that reply's. A job with no reply leaves no mark at its end. Any poll counted as the sleep, too.

**Fix.** A worker's calls from before its request was read show such a job. For a minute after one, no turn in that pool proves anything. Nor does a turn that began before the read, if the reader
answers some requests itself. A request whose worker was not woken for it keeps the number of calls that is usual for one of its endpoint whose worker was, and is `unsplit` if that left any out. On the same recording
no link is wrong, and 37 of 960 graphs are incomplete.

**The same mistake elsewhere.** A pool's thread that reads its own requests gave a background job to the request that it had last answered, even after a wait for work. A goroutine that went on from a job
that nobody awaited kept that job's request. The wait now ends the request's work, and the goroutine's last calls go to the handler that it wakes.

| Exact graphs of 900; a fifth of requests leave a job, or a timer does | Before | After |
|---|--:|--:|
| Java, with jobs from a timer | 85% | 100% |
| Java, with jobs from requests | 95% | 100% |
| Go | 89% | 95% |
| uvicorn | 21% | 96% |

**Cost.** Such a pool's links are `inferred`. So are those of a saturated pool whose workers poll, as waitress's do, like any other saturated pool's.

**Wrong guesses.** One usual number for the whole process took calls from an endpoint that makes more. Asking that every proving worker be woken after the read cost ordinary pools 4% of their proofs, since one worker often takes the request for which another was woken.

**Tests.** `Mends.AWorkerThatWasWokenForAnotherJobProvesNothing`, `ARequestBehindAJobWithNoReplyKeepsItsUsualCallsAndIsFlagged`, `AJobThatAThreadWaitsForAfterItsReplyIsNotThatRequests`; `Tasks.AWorkerGoesOnFromAJobThatNobodyAwaitsToTheRequestThatItWakes`; `graphs/wrong_proven`.
