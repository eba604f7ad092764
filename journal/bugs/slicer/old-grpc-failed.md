# Good gRPC calls were `failed` on an older connection

**Found by** the outside check of the requests: 160 of 400, where the server added a trailer with a small number.

**Cause.** A header's name may have been sent before the collector looked. Any small number under such a name was taken for `grpc-status`.

**Fix.** Trailers always have a status, so a lone unnamed field is that. Among others a number needs two of three signs: it stands first, text follows it, and the stream had no message.

**Cost.** On such a connection, a stream that fails after some messages, with no text and among other trailers, has no status.

**Tests.** `Http2.ANumberUnderAnUnknownNameIsAStatusOnlyWhereOneWouldStand`, and `old_grpc_failed` in `tests/known/graphs`.

**Not tried.** Learning which unknown name is the status: one name has several entries in the sender's table, and they cannot be told apart.
