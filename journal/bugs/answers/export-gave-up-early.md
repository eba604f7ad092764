# An export gave up before its patience ended

**Found by** the outside check of the readers.

**How it showed.** With a receiver that failed for 52 s, four of six exports ended after 37 to 51 s of their 60.

**Cause.** It gave up as soon as the next wait, of up to 30 s, would pass the limit.

**Fix.** The last wait is cut short, so that the last try comes at the limit. Only a `Retry-After` beyond it ends the export sooner.

**Cost.** None.

**Tests.** `test_a_receiver_that_fails_is_tried_until_patience_ends`.
