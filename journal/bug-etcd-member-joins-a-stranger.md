# A restarting etcd member gave up its data for a stranger

**Found by** the outside check of the operator's tools.

**How it showed.** A member with a new disk was started with `--bootstrap` and only itself as `--members`. The other two were later restarted in turn. Each deleted its data and joined that empty cluster, and then no disk had the seal.

**Cause.** A member joins anew whenever the others have a majority, and the first address with one was trusted.

**Fix.** A member notes its cluster's id in `member/cluster`, and passes over an address that has another. A cluster that is founded by one member gets a random id, since etcd would derive the same one from the same address. `--recover` keeps the id.

**Not covered.** A folder of an earlier release has no id until its first start. A stitcher that reaches the stranger stops with "it has gone back", and loses nothing.

**Cost.** To join a cluster that was founded anew, a member's folder must be emptied.

**Test.** `test_members_keep_their_data_beside_another_cluster`.
