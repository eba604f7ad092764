# `drain --force` was refused when most stitchers were dead

**Found by** four outside checks: of the core, of clients' records, of the operator's procedures and of the readers.

**How it showed.** Two of three died together. `status` showed them as down, `drain --force` said "it is live", and ingest stayed stopped.

**Cause.** The command went by the `live` mark, and only a planner with a majority clears that.

**Fix.** It is also enough that the stitcher that is asked, and each watcher that it hears, has not heard the member for 2.5 s.

**Cost.** A stitcher that is cut off from all others, but reaches etcd, will force out a running one if told to. That one then stops, and hands over its results when it is started again.

**Test.** `Drains.ByForceWorkWhenMostStitchersDieTogether`.
