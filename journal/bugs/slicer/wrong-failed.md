# `failed` was wrong both ways

**Found by** the outside check of the requests. No time-out was `failed` after 2 KiB of rows, nor a 500 for a connection's first request with a 3 KB cookie. Errors such as 21000, which blame the statement, all were.

**Cause.** Only the head and tail of PostgreSQL's replies were copied. The HTTP/1 framer gave up at a head that it could not see whole. And the list of PostgreSQL's classes named those that are no failure.

**Fix.** PostgreSQL's replies are copied whole, and the list names the server's own errors. The first line of a long head still gives the endpoint or status, and the next request shows where such a request ended.

**Cost.** Up to 64 KiB of each transfer of a result is copied, not 2 KiB, as for Redis. While the ring is over half full an error after many rows still has no status.

**Tests.** `Postgres.OnlyTheServersOwnErrorsAreFailures`, `Http1.ARequestWhoseHeadWasNotAllCopiedStillGetsItsStatus`, and `wrong_failed` in `tests/known/graphs`.

**Wrong guess.** The error seemed to be in reach of the tail, before `ReadyForQuery`. But the server sends the two apart, and the code is at the error's start.
