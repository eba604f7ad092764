# A server with several endpoints got half of its graphs wrong

**Found by** a test of the fix for lost second calls, with six clients and endpoints that make none to three calls, or two at once. Each of the suite's servers does the same for every request.

**Cause.** Habits were those of the whole process. Its commonest endpoint overruled the order of inputs, and one wrong guess made the next ones wrong.

**Fix.** Each of a process's 32 latest endpoints has its own habits, once it has shown a step three times (`link/routes.h`). Where a loop puts its steps off to a later turn, order now counts before odds, since it keeps a queue.

| Exact graphs of 900 | Before | With the second call mended | Now | Now, if all are one endpoint |
|---|--:|--:|--:|--:|
| uvicorn | 46% | 60% | 100% | 85% |
| gevent | 52% | 75% | 96% | 98% |
| Node.js with a timer | 57% | 92% | 100% | 99% |
| Java's threads with an executor | 74% | 74% | 94% | |
| Python's | 66% | 66% | 93% | |

The outside check of this fix found one more place. If under half of all requests used an executor, a helper that no request was seen to wake was never dealt out, and kept its
first such job for good. 81% of graphs were exact there, and 99.6% are.

It also found a new fault. An endpoint that waits for a timer, as with nginx's `limit_req`, learnt that it calls at any time, and as the oldest took others' second calls: 99% exact fell to 70%.
An input that has only just come now goes before one that the loop has slept on, which gives 99% again.

**Wrong guesses.** Assigning all calls in hand together, as for streams, gave uvicorn 65% and cost `asyncio_sequential` 12 points. Order before odds in every loop cost `nginx_tls_handshakes` 5.

**Cost.** Up to 15 KB for each process. `netty_calls_on_any_loop` fell from 94.5% to 93.2% over four seeds on a busy machine, likely since its requests are seen to move a little later.
Leaving out either new preference there did not bring it back.

**Tests.** `Endpoints.*` in `link/mends_test.cc`.
