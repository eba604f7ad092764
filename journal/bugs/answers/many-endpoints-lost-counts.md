# With many endpoints, rows and counters were too low

**Found by** the outside check of the readers.

**How it showed.** Of 1,200 endpoints, five of the eight busiest had no row, and 139 rows were short, with no note.

**Cause.** A summary names 256 endpoints. The rest share a table that forgets operations past 512 keys, and `services` read only that.

**Fix.** If a table is full, the entry tiers' rows come from the heads, which count 4,096 endpoints each. Deeper operations have no such second source, so a note says that they may be short.

**Cost.** Such rows have no example request, and their total time is taken from the histogram, within 3%.

**Tests.** `Services.CountEachOfThousandsOfEndpointsExactly`.
