# An empty line made pipelined Redis commands vanish

**Found by** an outside check of the protocols: `redis-cli --pipe` sends one, and 0 of 20 commands were listed.

**Cause.** The framer lost its place there, and the exchanges that it had just begun were dropped.

**Fix.** It passes over empty lines, as Redis does. Commands that share a read with a subscription are still dropped, since no reply is copied from then on.

**Cost.** None.

**Test.** `Redis.AnEmptyLineIsNoCommand`, and for what is left, the next.
