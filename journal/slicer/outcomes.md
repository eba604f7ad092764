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

## What stays a guess

| Case | Why |
|---|---|
| A loop that wants only the head of a slow body | It polls like one that waits. Time-outs are the commoner, and must raise an incident |
| A goroutine that resets a stream in mid-body | It is parked alike whether it waits or sleeps. Only a poll that ran out counts, which is why [the first fix](../bugs/slicer/late-reset-passes-for-a-time-out.md) does not return |
| A TLS client far away that closes its side late and reads on | It has the events of one that timed out, unless the round trip is known. The last row above adds one such case. Recording how much was acknowledged at the reset might tell, and was not tried |

A third fate, neither failure nor success, was considered for all clients that leave. It would have needed its own detector to keep time-outs raising incidents, and would have said less in the cases that are proven.
