# A restarting etcd member gave up its data for a stranger

**Found by** the outside check of the operator's tools.

**How it showed.** A member with a new disk was started with `--bootstrap` and only itself as `--members`. The other two were later restarted in turn. Each deleted its data and joined that empty cluster, and then no disk had the seal.

**Cause.** A member joins anew whenever the others have a majority, and the first address with one was trusted.

**Fix.** A cluster gets a random name, in the key `stitch-etcd/name`, and each member notes it in `member/cluster`. One that meets another name at any member's address starts from its own data.

**Failed first.** Comparing etcd's own cluster id, and merely passing over the stranger. A check of the fix showed that a cluster which is founded anew at the same addresses has the same id, and that etcd cannot join even its own majority while a stranger is on the roll.

**Not covered.** A folder of an earlier release has no name until its first start. Stitchers [pass over the stranger](stitchers-stop-at-a-strange-etcd.md).

**Cost.** To join a cluster that was founded anew, a member's folder must be emptied.

**Tests.** `test_members_keep_their_data_beside_another_cluster`, `test_the_last_copy_is_kept_beside_a_cluster_founded_anew`.
