# The ways of closing that stayed guesses

## The problem

[One table](outcomes.md) decides how an exchange ended, and `graphs/ways_of_closing` tries 228 ways. Five cases were left in which the table, or the rules before it, claimed more than the events show. [An outsider](../product/limits-confirmed.md) refused to call them limits. For each we asked first for a fact, and only then for a weaker claim.

## A reset after the server's goodbye

A TLS client sends a FIN while it waits. The server replies, says goodbye, and gets a reset. Either the client had timed out and the reply drew the reset, or it had closed only its own side, read the reply, and the goodbye drew it. Both counted as failed.

| Option | Result |
|---|---|
| The bytes that were acknowledged | Tried before: Linux delays that acknowledgement, and drops it at the close |
| Whether the reset has the ACK flag | It would tell a close with unread data from a socket that is gone. But TCP's tracepoints give the socket and not the packet. Not built |
| The least round trip, in the reset's event | A reset that comes sooner than seven eighths of that after the goodbye is of the reply, with no doubt. It adds no event |
| Never a failure | A client that sends TLS's goodbye and a FIN is how libraries time out, and those must raise an incident |

The round trip first decided where it could, and a client that had said goodbye counted as failed in any case. With a client that says goodbye and reads on added to the script, 10 of 244 ways were told wrongly.

| Second try | Result |
|---|---|
| The ACK flag | It settles only a close with unread data. A client that closes before the goodbye arrives sends just the reset of one that timed out |
| That reset's time stamp, which the socket has noted | The same fact, with no hook on packets. Kept |
| The least round trip, as before | Removed. On a busy machine it was 7.5 ms and a later trip took 6.5, which made a false failure with no mark |
| **Count the resets** | Chosen. A socket that is gone resets each segment, and only a goodbye and a FIN can follow the reply. So three resets, or one for each segment that was out, show that the reply drew one |

The first reset ends the server's socket, so the others are counted at `kfree_skb`, for 0.5 s. At other times that hook tests one variable. The count also serves a server that closes with its client's goodbye unread, which had always been a failure.

Now none of the 244 is wrong, and every time-out has failed. 25 or 26 are marked. A far client that reads on and then resets has no status, since a lost reset would look the same. So has a time-out whose later resets are lost, or one in a recording by an earlier release.

## A loop that closes a call in mid-reply

A loop that timed out and one that wanted only the head poll alike. But the collector tells for how long a poll's deadline has stood. A sleep that follows from the head is younger than the head, so a timer that is older was a limit on the call. Ages are whole milliseconds, so a head that comes within 2 ms of the call tells nothing. Nor does a limit that is set for each read. Those stay `guessed_outcome`.

## Handshakes that only sizes show

Under `--kernel-only`, two plain requests with a handshake's sizes were booked as set-up.

| Option | Why not |
|---|---|
| List every such pair as requests | Each TLS connection would add two false ones |
| Require the CPU time of a key exchange | A plain request takes as long |
| List every such pair as of `unknown` origin | A busy TLS server would store up to three times its requests |
| **The same, until the port shows TLS in another way** | Chosen. The signs are a last message of an alert's size, or a record's header that is read alone |

Such a hop keeps the flag `set_up`, and has the doubt `may_be_set_up`. Flags had no bit left, so the linker decodes the hops that have that flag.

## Two bytes with the end of a handshake

They have the size of a goodbye, and the framer cannot wait. The slicer now takes them for a request, and decides as the hop closes. A further record, or a connection that both ends keep, makes it one. A FIN before the server's first write makes it a goodbye. Anything else is `may_be_set_up`.

## A stream with only its headers

The first stream of a gRPC method that hangs in a call looks like a watch. Counting it as hung failed `graphs/hang_in_a_stream`, which has such a feed. So it is told to the join as open with the doubt `subscription`, and counts as no hop. The verdict names both readings, unless the baseline had such a stream too.

That script also failed on a starved core, in 1 of 4 runs. A short reply that ended just after the stalled one's call took that call along. Now a reply that ends with a guessed call still out leaves it, if another has awaited one since just before. Leaving calls that had only connected lost another hang's callee. Preferring the answered job at the reply changed nothing.

Eight more starved runs missed no hang, but in two a stream lost its call as it ended. That had two causes. A socket that had never been read was forgotten after 11 s, so a slower call on a new connection never got its answer. And a reply's last write went to the job of the loop's last call, though its own had just been answered. We first blamed the planner, and then a connect that was left over. Changes for those did nothing.

The first recording also had a `not_listening` event for every connect: a new socket is a copy of its listener, and leaves that state too. That had hidden a second bug. The real event was lost for a port that the kernel chose, since the port is cleared first.

**Tests.** `Inbound.*`, `OneCall.HasTimedOutIf..`, `Guesses.TheSizesOfAHandshake..`, `TwoBytes.*`, `InMidReply.*`, `Why.TellsOfANewStream..`.
