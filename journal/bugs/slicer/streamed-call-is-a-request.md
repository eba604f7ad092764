# Calls in the middle of a streamed reply were requests

**Found by** a check of stitch against clients' records.

**How it showed.** uvicorn sent a chunk, made a call and sent the rest: 80 requests for 40. A server that broke its reply off after such a call had not `failed`, in 226 of 383 cases.

**Cause.** A call after a poll had no request, and only a write in the answer's own turn took it. asyncio needs one more. The test for a hang-up ran before even that.

**Fix.** A reply that goes on takes an answered call that began since its last write, unless a request with no reply yet may have made it. A hang-up is judged after that.
A poll that found one descriptor ready, and was followed by the read of an answer, cannot have told of a client's leaving.

| Of 783 requests to five servers, four at once on each | Before | After |
|---|--:|--:|
| Invented | 163 | 4 |
| Broken off and not `failed` | 226 | 6 |
| A call under the wrong request, as `inferred` | 29 | 37 |

**Wrong guess.** Giving a call to the reply that was written last, on a loop, did worse than waiting for its answer.

**It brought a bug,** found by a check of the fix. Of two calls in a row after the head, the second was loose, and the reply took it in place of the first. A call that follows an answer now stays with it, and a reply that has begun keeps its earlier calls.

**Cost.** One field in the checkpoint. Replies that tick in step on one loop still swap about a tenth of their calls.

**Tests.** `InMidReply.ALoopsCallsGo..`, `.AThreadThatPollsOnlyForItsAnswer..`, `.APollThatFoundMore..`.
