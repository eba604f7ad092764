# A MySQL reply that paused lost its time and its error

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** A query that sent some rows and then waited 2 s for a lock was listed at 1 ms, as `complete`. `LOAD DATA LOCAL` was two requests, and logins and pings counted as requests.

**Cause.** The framer marked no ends, so the slicer closed the hop when it fell quiet.

**Fix.** MySQL is [framed in full](../../collector/mysql-frames.md). Logins and pings are incidental. Compressed connections cost the collector an inflation of each packet, which was not measured. Inside TLS that is not read, a pause still ends a reply and a login still counts.

A wrong guess: frames for the request for TLS made the client's handshake pass for a second, overlapping call.

**Test.** `Mysql.EveryReplyEndsWithItsLastByteHoweverItIsCutOrPacked`, the rest of `mysql_test.cc`, and `graphs/mysql_clients`.

**Inside TLS that is not read, later.** A wait on a futex ended any reply with no frames, since a pool's threads rest so. It no longer does if the thread went straight from the connection's last reply to waiting for this request (`Lifetime.OrAfterAWaitOfAThreadThatStaysWithItsClient`). That was not run on a real server. MariaDB's thread pool is as before, and a login there still counts as a request.
