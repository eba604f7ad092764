# A wait for a traced server that is cut off is `external`

**Found by** the outside check of clients' records.

**How it shows.** A server was cut off from its callers while its collector went on reporting. In two runs, 422 and 98 `complete` requests had the time of their connects as `external`. The verdict named the right server, but said that connections were refused. They were unanswered.

**Cause and fix.** Every unanswered connect was `external`. See [silence is no denial](../../join/silence-is-no-denial.md), and the test `verdicts/server_is_cut_off`.
