# `stitch etcd` removed the only voter, if its disk had moved

**Found by** the third outside check of the operator's tools.

**How it showed.** The last disk was recovered at another address. The next member removed it, by the program's own advice or with no flag at all, and the survivor ended with `removed all voters` at every start.

**Cause.** etcd keeps a member's old address in its roll. A newcomer took whoever had that address for gone, even the member that it was talking to.

**Fix.** A member's name is the address at which it last started. A newcomer first corrects the roll where the two differ, and never removes the last voter.

The same stale roll kept members that began without certificates from joining a survivor that had been recovered with them, and is corrected likewise. With no recovery they still get no majority: only a majority can change the roll.
The first form of the fix gave up its try after a correction, so a member with an old disk started on it. And where two folders had swapped addresses, so that no correction was possible, it still removed a running member. That start is now refused.

**Cost.** None.

**Tests.** `clusters/etcd_disk_moves`, `clusters/etcd_gets_certificates`.
