# An upgrade changed the blame of final requests

**Found by** the outside check of the operator's tools.

**How it showed.** After the upgrade from 0.1.0, 4% of final requests had other `tiers` and `blame`, and many were no longer `complete`. The windows' sums kept the old figures.

**Cause.** Only hops are stored, and blame is worked out at reading. Stored requests name their rules since version 4, but those of 0.1.0 were read by the rules of 0.2.0,
which want evidence for the network and call an unsplit hop incomplete.

**Fix.** Each version of stored requests is read by its own rules.

**Cost.** Two conditions stay in the code of blame for as long as results of 0.1.0 can be kept.

**The same mistake elsewhere.** Threads' names lost what looks like data when they were read, so `kworker/u129:13` in a sealed request became `kworker/*:*`.
The slicer now does that, before anything is sealed. Those that earlier releases sealed [lose less](../answers/sealed-thread-names.md). Names of locked files and sockets are still hidden
at reading, since they were seen to hold session cookies.

**Tests.** `FollowerTest.AStoredRequestKeepsTheRulesThatItWasSummedBy`, and `tests/test_stored_traffic.py`, which has each release's final requests of real servers.
The older archives have only simulated hosts, and showed none of this.
