# Calls whose client had left were `failed`

**Found by** an outside check of the protocols: 12 of 12 calls to a healthy gRPC server in Python, whose clients exited.

**Cause.** Having read the end of the connection, gRPC's C core still ends each open stream with `UNAVAILABLE`, and that status was taken.

**Fix.** A failure that is written to a stream after such a read counts as its client's cancellation. Only a read of the end or of a reset tells: an interrupted one does not, nor does an arrival with no new bytes.
It must come within 250 ms: a check of the fix saw HAProxy's own 504, which came 0.7 s later, pass for no failure.
HTTP/1 is left alone, since its clients may close their side and wait.

**Cost.** One more field in checkpoint version 8.

**Tests.** `InMidReply.AFailureThatItsServerWritesForAClientThatHasLeftIsNone` and the next two, `graphs/grpc_client_exits`.
