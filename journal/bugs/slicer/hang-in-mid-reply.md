# Requests that hung after their reply's first byte were nowhere

**Found by** a check of stitch against clients' records.

**How it showed.** A server sent a head and then called a frozen back end. With 771 clients waiting, `why` said calm.

**Cause.** Only a hop with no reply was told as open. One in chunks became a subscription after 10 s, and was listed as fast.

**Fix.** A reply that has stalled for a second is open if one of its calls has had no answer. One with a length is open after 10 s in any case. The wait for one such call is no lull.
A loop's stalled replies take its loose calls that have been out as long, in order. An answer that has begun and not ended is still awaited, so a proxy leads on to its back end.

**The same mistake elsewhere.** In mid-reply, a connect and its first write were two calls, and the first never ended.

**It brought two bugs,** found by a check of the fix. With one second for every reply that has a length, paced downloads and `COPY FROM STDIN` were hangs. Reads now count as progress, and a server that awaits its client owes nothing.
An event stream was known as one only from its second write, so one that at once blocked in `BLPOP` hung. The collector now marks its head.

**Cost.** Three fields in the checkpoint. A feed in chunks that is no event stream, and whose first silence is a blocking call, looks like a long poll until that returns. HTTP/2 is unchanged.

**Tests.** `InMidReply.AReplyWithALengthThatStallsIsAHang` and the three after it, `.AConnectAndItsFirstWriteAreOneCall`.
