# RESP3's UNSUBSCRIBE shifted every later reply

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Commands of 0.3 ms were listed at 300 ms.

**Cause.** It is confirmed by any number of pushes, but was owed one reply.

**Fix.** Once a reply has shown version 3, it is owed nothing. In version 2 it begins a time of pushing, as `SUBSCRIBE` does. It cost nothing.

**Test.** `Redis.AnUnsubscribeIsOwedNoReply`.
