# Three wrong causes behind PgBouncer

**Found by** the outside check of connectors.

**How it showed.** A full pool with a time limit was the pooler's own sleep. After a `PAUSE`, an idle database got seconds of blame. A dead database was not named.

**Cause.** A wait for a pool was known only from the call after it, and a request that gives up makes none. The few turns after `RESUME` stood for the whole wait, in which there had been no connection. And PgBouncer tries to connect every 15 s, and fails requests at once in between.

**Fix.** One place explains a failed hop that lacks its usual call: by a pool whose calls were all out for its whole wait, or by a server that has refused its process and not been reached since. That server becomes the culprit only if it last answered as the failures began. A pool was not full while it had no connections.

**Cost.** `incidents` reads one graph for each row with failures. Once that graph has expired, the pooler is named again.

**Tests.** `Pooler.*`, `Pool.ThatHadNoConnectionWasNotFull`, and `verdicts/pool_timeout_is_a_sleep`, `pooler_pause_blames_database` and `dead_database_behind_pooler`.
