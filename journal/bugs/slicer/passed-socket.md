# Slow requests vanished if their socket was passed on

**Found by** the outside check of the requests. A Node.js primary read each head and passed the socket to a worker: none of 20 requests of 400 ms was listed.

**Cause.** The primary's `close` was a hang-up, and 100 ms later the hop was dropped.

**Fix.** A close is no hang-up if its process has used `sendmsg` on a Unix socket since the request was read, or has forked a child that lives and runs no new program. The hop waits 60 s for a reply, or for a close by another process.
It is no hang meanwhile, since the heir may be untraced. The collector keeps such a connection's framer as long.

**Cost.** A server that really drops a request after such a message is not seen to fail. After such a fork it is, but only once the child has ended.

**Wrong guess.** Any living child counted at first, and silence dropped the hop. The outside check of the fix found that this lost the failures of servers that run helper programs.

**Tests.** `FramedTurns.AnotherProcessMayReplyAfterTheReaderHasClosed`, `FramedTurns.OrAChildThatItHasForked`, and `passed_socket` in `tests/known/graphs`.

**Not done.** The file's count of references would be exact. But the collector sees a `close` only at its exit, when the descriptor is gone, and a hook on entry costs every system call.
Leaving out every child that runs a new program then failed the replies of CGI programs. Such a child now counts if the close follows its fork within 100 ms, and a child's own child inherits.
