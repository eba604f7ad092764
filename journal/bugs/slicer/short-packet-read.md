# After a short read of a packet, calls lost their callees

**Found by** the review of the limits: none of 50 graphs was right.

**Cause.** A short read of `SOCK_SEQPACKET` drops the rest. The repair took the writer's count, which another collector may have.

**Fix.** When such a socket runs empty, its count moves on to the end of its last arrival.

**Cost.** Two reads of kernel memory for each read of a Unix socket.

**Test.** `short_packet_read` in `tests/known/graphs`.
