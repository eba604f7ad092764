# `why --tier db` called the gateway down

**Found by** the outside check of readers.

**How it showed.** The database's collector was stopped. `why --tier db` said "No request has finished at gw ...: it is down", while `gw` served 100 a second.

**Cause.** The sentence named the filter only for `--host`.

**Fix.** It says "No request through db has finished at gw ...: one of them is down, out of reach or no longer traced".

**Cost.** None.

**Test.** `Why.CallsNoEntryTierDownOfWhichItSeesOnlyAPart`.
