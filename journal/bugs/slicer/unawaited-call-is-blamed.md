# A call that nobody awaits is blamed while its request sleeps on a timer (open)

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

Such a call is now [marked as inferred](../../slicer/evidence-of-waits.md), and the verdict says "perhaps".

**Cost:** none.

**Test.** `graphs/unawaited_call`, expected to fail.
