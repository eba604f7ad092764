# A call that nobody awaits is blamed while its request sleeps on a timer

**Found by** the outside check of requests.

**How it shows.** Node.js sends a note of 80 ms that it never awaits, and replies from a timer after 100 ms. 80% of the time goes to the note's server.

**Cause.** The path takes the last answer before the reply as awaited. A server that awaits the note and then sleeps for 20 ms makes the same reads, writes and wakes. Only its polls' timeouts differ: was the timer set before the answer came?

| Option | Why not |
|---|---|
| Compare the timeouts that events have, which are rounded down to a power of two | A call of 600 ms with a limit of 1 s, followed by a back-off of 100 ms, fits too. A slow callee would be called a sleep, which is the worse and the commoner mistake |
| Send exact timeouts | A poll shows only its loop's nearest timer. With two requests in flight that is mostly another's, so this would mend only an idle server, and cost bytes at every turn of a busy one |
| Never blame a call that a timer follows | It hides every slow callee behind a retry's back-off |

The first was built and dropped. It gave 19 of 20 such requests to their timer on an idle server, and 48 of 60 with four in hand.
But 5 of 20 requests that awaited a call of 600 ms and then slept for 100 ms became a sleep. One of those had no time limit at all, and met another timer of the loop.

Marking such a call as inferred came next, and left the blame where it was.

**Fix.** The kernel side keeps the exact time at which a loop's polls are set to end, and tells its age only when it runs out. From then on the request was not waiting for the call. If the poll that the answer ended would have outlasted the timer, the call is proven to be awaited.

That alone left 12% with the note's server: Node.js has a timer of its own once a second, which hides the request's, and a loop that loses its CPU sets a poll too late. So once an endpoint was seen to set a timer as it called a server, a timer of the same length counts as that one.

**Left open.** A loop that always has a nearer timer never shows this, and the call is then blamed as "perhaps". Nothing tells whether a call was awaited if the client leaves before it or any timer ends.

**Cost:** a reading of the clock for each poll that sleeps, and a byte or two for each that times out.

**Test.** `graphs/unawaited_call`, `verdicts/call_before_a_timer` and `LoopTimer.*`.

## A call that is still out

If the timer fires first, the request has the events of one whose call timed out. If the client leaves first, it has those of one that hung in the call. Only the endpoint's earlier requests can tell, so the slicer remembers two things for each endpoint and call.

| An earlier request | A call that is still out is |
|---|---|
| Set a timer as it called, got the answer, and went on waiting for the timer | Not blamed until that timer has run out, and "perhaps" after that |
| Succeeded at once with the call still out | Not blamed if no request ever had that answer before its reply. Otherwise "perhaps", since a cache may refresh in the background on a hit and wait on a miss |
| None, and this one succeeds on a timer, and does not end the call, whose server has never answered in time | "Perhaps" |

In `graphs/unawaited_call_is_still_out`, the call had 99%, 99% and 100% of the time in three such cases, and now has none. Where the requests do await it, it has as much as before.

Leaving the call out of the path was not enough. The timer's sleep was then given to the same server by another rule, for a sleep that ends with a call unanswered. And Node.js's own timer cut one wait in ten short of the usual length.
