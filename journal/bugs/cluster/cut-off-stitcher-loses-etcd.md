# A stitcher that was cut off while all of etcd's members moved never found them

**Found** as a case left open by [the fix for moved members](moved-etcd-is-lost.md).

**How it showed.** It called only the old addresses, until it was restarted with a new `--etcd`.

**Cause.** It learned of a move only from etcd itself.

**Fix.** After 6 s without etcd it asks one other stitcher a second for etcd's list of members (`peer.locate`), and treats that like one that it had read itself.

**Not covered.** If no stitcher saw the move, as when there is only one, nobody knows the new addresses. `clusters/etcd_moves_during_a_cut` still shows that.

**Test.** `clusters/others_tell_where_etcd_went`.
