# Statuses were lost with no count, and on a new connection with no mark

**Found by** the outside check of clients' records, and the second part while mending the first.

**How it showed.** A collector was held up for 2 s. Thousands of replies of 500 had no status, while `audit`, `status` and `why` told of no loss.
On a connection that began in that time, all but the first were even `complete` and not `failed`, and so were those of the next 2 s.

**Cause.** Only the log counted transfers that found the ring of excerpts full. A connection of which no byte had been copied passed for one of an unknown protocol: its requests needed no frames, and after 16 transfers the copying paused.

**Fix.** Each transfer of a server that a full ring has cost its frames counts as one event of `ring_full`. A connection counts among those until some byte of it is seen, and its copying does not pause meanwhile.
A reason of its own was rejected: it would change the batch, the ledger and etcd's state, for the same remedy.

**Cost.** `ring_full` can rise with no gap. While the ring is full, a connection that only `splice` serves is counted too.

**Tests.** `test_each_exchange_is_framed_or_told_to_be_missed` and the next, `Layer.GoesOnLookingIfOnlyAFullRingHasHiddenItsBytes`, `collectors/dropped_statuses_uncounted`, `collectors/pause_drops_statuses`.
