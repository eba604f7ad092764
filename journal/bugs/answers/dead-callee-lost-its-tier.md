# Calls to a dead or late server moved to its address

**Found by** the outside check of the readers.

**How it showed.** `stitch_calls_failed_total{callee="db"}` stopped at 101 of 849. Under a late host, `services` called a traced tier untraced.

**Cause.** An address got its tier only from an answer in the same range, and a scrape's range is seconds long.

**Fix.** For an address that answered nothing, `services` looks back a minute, half an hour and a day. While a host is awaited, it also reads the last final minute.

**Cost.** Up to three more summaries for each question and scrape, while some address answers no call.

**Tests.** `Services.CallsToADeadServerStayWithItsTier`, `Services.SoDoCallsToALateHostButNotToOneThatIsTracedNoMore`.
