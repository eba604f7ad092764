# A request that hung in the process that it was passed to was no hang

**Found by** the check of [the fix for passed sockets](passed-socket.md). After 60 s such a request was dropped, though its reply came.

**Cause.** A close after a message on a Unix socket may pass the connection on or drop it, and the next process may be untraced. So the request was never awaited.
That another process reads the message proves nothing: a server that passes some connections and drops others would have had false hangs.

**Fix.** Each second, the collector [asks the kernel](hang-at-a-gap.md) about TCP connections that were closed with a reply owed. While one is open with nothing more written, its request is awaited and its framer is kept.

**Cost.** A walk of the table of sockets in each second that has such a connection. A hang that ends with no reply is up to a second too long.

**Tests.** `Guesses.ARequestMayHangInTheProcessThatItWasPassedTo` and the two after it, which now have the reports among their events, `test_a_closed_connection_is_told_to_be_open_while_it_is_held_and_owes_a_reply`, `graphs/hang_in_an_heir`.
