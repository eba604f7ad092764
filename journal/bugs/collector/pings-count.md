# Pings of PostgreSQL and Redis counted as requests

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** 20 queries with a ping each gave 40 requests.

**Cause.** pgx pings with a comment, which was a query like any other. A plain `PING` did not show Redis.

**Fix.** An exchange that PostgreSQL answers only with `EmptyQueryResponse` is incidental. A plain `PING` shows Redis, unless the answer is a bare `PONG`. Taking that for NATS hid all requests of other protocols of lines, as the outside check of this fix found. It cost nothing.

**Test.** `Postgres.AnEmptyQueryIsAPing` and `Redis.APlainPingMayBeAllThatAConnectionHas`.
