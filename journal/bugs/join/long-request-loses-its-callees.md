# A request of over a minute lost its callees

**Found by** the list of known limits, and shown by the outside check of clients' records. A request of 70 s had one hop of two, and the callee's events were `over_limit`.

**Cause.** Every hop expired 60 s after its own window. That timer was there for hops that no request can reach: cycles, chains past the depth limit, and children of a lost residue. It could not tell those from a hop under a call that is still open, since the callers of a hop may be at other linkers.

| Option | Verdict |
|---|---|
| A longer timer | A hanging request has no longest life, and the unreachable would stay `open` for as long |
| No timer for direct callees | Their own callees would still expire |
| A date on each hop, renewed from above | A new format of the residue, and a race between renewals and claims in one run |
| **Mark and sweep** | Every 10 s each hop without a parent pulls its tree, only to keep it. What is over 60 s old and was not reached expires. Nothing is stored |

**Cost.** A long request's callees are written with every residue until it ends, within the same limits of size as before. An unreachable hop is booked after 60 to 70 s, and not 60. So this is a new rule of the join, and the digest in `Linker.OneAndSeveralAgreeOnTangledRecords` changed.
`deep-audit` may read graphs up to the seal to find a hop's request. It calls a hop `unclaimed` if that has waited over a minute and its request has not ended yet.

**What is left.** Hops are still shed past 16 MiB on a connection or 96 MiB on every stitcher: see [that entry](waiting-hops-shed.md).

**Test.** `DeterminismTest.ARequestOfAnyLengthHasAllItsHops`, on random trees of up to an hour: 34 of its 40 failed before. `JoinTest.CalleeStopsWaitingAtTheHorizon` asserted the bug, and was replaced.
