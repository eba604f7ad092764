# One table for how an exchange ended

## The problem

Outcomes were assigned in 24 places, and some were taken back later. Four functions at a connection's close each guessed by timers whether a caller had timed out. A caller that read only the head of a reply, and closed 10 ms later, counted as failed. One whose read was ended by a signal inside TLS did not.

## The design

The slicer notes who closed first, whether a late reply was taken, and whether the caller was waiting for more. `outcome.cc` decides from those and from how much had passed, as the hop is filed. Nothing is taken back: an answer that TLS decrypts after its server's close is simply whole by then.

A caller was waiting if a read of the socket found nothing or was interrupted, if it polled in vain, if more of the body kept coming, or if another thread was in a read there. One that never looked has left the rest unread, however long it took to close.

| Case | Before | Now |
|---|---|---|
| Reads the head, works, closes | Failed | Left unread |
| A read inside TLS is ended by a signal | Answered, by the session tickets | Timed out |
| A loop's timer resets an HTTP/2 stream whose body has stalled | Counted by its status | Timed out |
| A server closes with its client's TLS goodbye unread, far away | Not failed | Given up |

## Every way of closing

`graphs/ways_of_closing` crosses six clients with four servers' endings, and ten callers' and callees' ways on threads and on asyncio. Each is run with and without TLS, on loopback and through a tunnel with a round trip of 6 ms, and read and unread: 228 ways. The first run told 44 of them unlike their clients' logs.

| Ways | Cause | Change |
|--:|---|---|
| 12 | A loop that wanted only a head counted as timed out. In 4 its request had already replied | Only the time until the request's reply counts as waiting. Beyond that, see below |
| 2 | A caller read a part of a head, and closed with the rest unread | That is a begun answer, though the framer has called those bytes no message |
| 1 | The server's goodbye was read with the last data | The last arrival has an alert's size |
| 4 | In unread TLS, session tickets passed for the answer to a call that timed out | A first answer after which the caller only waits may be tickets |
| 4 | A far TLS client half-closed late, read its reply, and reset the goodbye | Marked `guessed_outcome`. It still counts as failed, since time-outs must raise an incident |
| 8 | In unread TLS, a request that came before the tickets were written passed for the rest of an earlier one, and was dropped with its failure | Only a real reply leaves a remainder |
| 13 | Unread bytes got no reply after their client had left | None. `failed` is absent, or with a client that closed at once they pass for a message |

A caller's interest in the rest of an answer now has three values. It is *shown* by a read that found nothing, or by a blocking thread's poll. It is only *possible* on a loop, in a goroutine that resets a stream, and inside TLS with no such read. Then the call has failed if its own request fails. Otherwise it does not count as failed, and the request has the doubt `guessed_outcome`.

| For a possible interest | Why not |
|---|---|
| Failed, as before | It is false for each caller that wants only a head |
| Not failed, as for goroutines before | Time-outs behind loops would lose their culprit |
| Always a doubt | The commonest such incident, where requests fail, would be all `doubtful` |

The cost is a loop that times out in mid-body and then answers from a fallback. Its call no longer counts as failed, though its time still goes to the callee.

## What stays a guess

| Case | Why |
|---|---|
| A TLS client far away that closes its side late and reads on | It has the events of one that timed out, unless the round trip is known. The last row above adds one such case. We recorded how much was acknowledged at the reset. It told none of four such cases, since Linux delays that acknowledgement and drops it at the close |

A third fate, neither failure nor success, was considered for all clients that leave. It would have needed its own detector to keep time-outs raising incidents, and would have said less in the cases that are proven.
