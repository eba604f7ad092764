# A request that hung after the head of its HTTP/2 reply was no hang

**Found by** the check of [the fix for HTTP/1](hang-in-mid-reply.md). After 10 s such a request was also listed as fast.

**Cause.** The head of a stream told nothing of its end, no frame told of its body, and the slicer kept what it knew of a reply for each connection.

**Fix.** The collector marks a head that is known to be neither gRPC nor an event stream, and reports that stream's progress every 250 ms. Each stream has its own state, under HTTP/1's rules.
If its client cancels it, it has lasted until then, and the wait is its handler's.
The outside check of clients' records found that a stream which its server broke off by a close was a quick success. Any such stream has now failed, gRPC's too.

**Left open.** A gRPC server sends the head of a single reply with its message, so a head alone is a stream. One that hangs in a call and a watch that blocks in a call have the same events.
A reply of 16 KiB or more may wait for its client's flow control, with nothing unsent on the socket. It hangs only while a call is out.

**Cost.** Up to four events a second for a stream that flows. Checkpoint version 8. Streams of older collectors, and those whose content type was sent before the collector looked, stay as they were.

**Tests.** `InMidReply.SoIsOneInAStream` and the three after it, `Http2.TellsWhichRepliesOweAnEndAndHowTheyGoOn`, `graphs/hang_in_a_stream`. The first now has the collector's mark on its head. Without it, it is `AGrpcStreamMayHangToo`.

**It brought three bugs,** found by the outside check of the fix.

| How it showed | Fix | Test |
|---|---|---|
| A client that left a feed inside TLS made it `failed`: Go closes at the alert, before the FIN | An HTTP client's goodbye counts as its leaving | `InMidReply.NotIfItsClientHasSaidGoodbye`, `graphs/client_leaves_a_feed` |
| A feed that idled in `BLPOP` hung, as it had in HTTP/1 | A call that is no request by itself holds no reply up. So a reply that hangs in Redis's `AUTH` is now missed | `InMidReply.AFeedThatWaitsForWorkIsNoHang`, `graphs/feed_waits_for_work` |
| A feed that its client cancelled after 3 s was a slow request | It ends at its head, unless it has a length or had stalled in a call | `InMidReply.AStreamThatItsClientLeavesWhileItFlowsWasAFeed`, `graphs/short_visit_to_a_feed` |

**gRPC, later.** The events of one stream cannot tell a hang from a watch, but its method's history can. A method whose last streams all ended by themselves within 10 s now promises an end, as a head with chunks does.
One that is cancelled, or becomes a feed, takes that back. `AGrpcStreamMayHangToo` now has such a method beside a watch. Its first form, one stream with no history, stays a limit.
