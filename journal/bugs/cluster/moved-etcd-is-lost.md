# Running stitchers lost etcd once all its members had moved

**Found by** the third outside check of the operator's tools.

**How it showed.** Three members were moved one at a time, as the manual says. After the third nothing was sealed, beside a healthy etcd, until the stitchers were restarted.

**Cause.** A stitcher called only the addresses of `--etcd`.

**Fix.** It asks etcd for its members every 2 s, and takes up those that have joined since it first asked.

**Options.** Replacing the list with etcd's own, as its Go client can, would bypass a proxy, and break wherever members advertise names that the stitcher cannot reach.

**Wrong guess.** Dropping those that have left. After a recovery the list has one member, and when that died just as the others had rejoined, the stitchers knew no other.

**Cost.** One small call every 2 s. A failover also tries the old addresses, until the next start. A stitcher that is cut off from etcd through all the moves still needs a restart.

**Tests.** `EtcdAddresses.FollowEveryMemberThatMoves`, `StayBehindAProxyWhileTheMembersDo` and `clusters/moved_etcd`.
