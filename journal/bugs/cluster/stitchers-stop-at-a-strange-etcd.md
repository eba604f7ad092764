# Stitchers stopped at a strange etcd, though their own had a majority

**Found** as a case left open by the fix for [members that joined a stranger](etcd-member-joins-a-stranger.md).

**How it showed.** A member with a new disk founded a cluster of its own. Stitchers that failed over to its address stopped with "it has gone back".

**Cause.** The client took whatever answered at an address of `--etcd` for its store.

**Fix.** It learns its cluster's name from a majority of those addresses, before its first call if it can. Each transaction then compares and reads that name, so a stranger is written nothing
and counts as a member that failed. Once a majority in a row are strangers the name is dropped, and the stitcher stops as it should when etcd has lost everything.

**Options.** Leaving it to `Control` to reject a member needs no name. But the marks of departed streams are read past it, and a stranger's lack of one would make an old stream look new.

**Not covered.** An etcd that `stitch etcd` has not named, and a stitcher that starts while only the stranger answers. Both stop as before.

**Cost.** One more comparison and one more small read in each transaction. A start waits up to 0.9 s longer if no majority answers. With an etcd that has no name, one read from each member every 2 s.

**Tests.** `MetaStore.EtcdPassesOverAStrangerUnlessThatIsTheMajority` and `clusters/stitchers_meet_another_etcd`.
