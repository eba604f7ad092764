# A server lost every request's second call

**Found by** the outside check of requests. Once gunicorn with urllib3, or uvicorn, had served 100 requests with one call, all 300 with two lacked one. They were `complete`,
and those calls were listed as requests.

**Cause.** Any call after a poll that found nothing marked its server as a timer's. But urllib3 tests an idle connection so, and asyncio polls between any two steps. A call that the
process's habits did not expect was then the timer's, and habits learnt only from calls that were not.

**Fix.** A loop has a timer of its own only if it calls with no request in hand, after a poll that ran to a timeout above zero. A call passes for that timer's only once the last timeout may have run out.
Going back, a reply that follows the answer to such a call takes it, with the steps before it, and the habits learn of that (`link/mends.cc`). This also mends a retry after a pause.

**Wrong guesses.**

- Forgetting the timer whenever a reply took a call back gave real timers' calls to requests.
- Letting any reply take such a call cost `node_timer_in_place_of_a_call` 3.5 points. A request with no call yet takes one only if the loop did not sleep before that began. Asking the habits instead made a new guess that fed itself (`Mends.ALoopUnlearnsThatItsRequestsMakeNoCall`).
- The first fix left gunicorn as it was if the application had called once while starting.

| One client; 1 to 3 calls, or two at once | Exact before | After |
|---|--:|--:|
| gunicorn (sync, threads, gevent), uvicorn | 51% | 100% |
| Node.js and uvicorn, with a timer that calls the same server | 48% | 98% |

**Cost.** A few more numbers in checkpoints.

**Tests.** `Mends.APollThatFindsNothingAtOnceIsNoTimer`, `AReplyTakesBackTheCallsThatPassedForATimers`, `ARetryAfterAPauseIsTheRequests`, `ATimersCallRightAfterAReplyIsForNoRequest`; `graphs/second_call`.
