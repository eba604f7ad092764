# Long polls crowded a hang out of a host's report

**Found by** the outside check of readers.

**How it showed.** A gateway always had 1,500 polls of 50 s open. Every `/pay` then hung in the database, and `why` was calm for 33 s. In a total stall of 900 requests it said that 512 had hung. And once 512 hops hung in a database behind a proxy's time-out, new requests lost their callees, and the blame moved to the callers.

**Cause.** A window told of a host's 512 oldest open hops, and those were polls.

**Fix.** It tells of the 512 oldest and the 512 newest of each endpoint and port, and of 2,048 in all, shared evenly. From 512 on, the sentence says "at least".

**Not taken.** An even sample with weights would give the true count. But callers and callees meet by their connections, and only the two ends are the same ones on both hosts.

**Cost.** Up to four times as many open hops in a window, on a host where several endpoints hang at once, and twice as many beside a thousand long polls.

**Tests.** `StuckTest.*`, `Why.SaysThatMoreMayHangThanHostsTellOf`.
