# `--bootstrap-if-new` founded a new etcd beside a survivor

**Found by** our own tests of the Helm chart.

**How it showed.** Two members that lost their disks together formed a new, empty cluster, and the stitchers stopped.

**Cause.** "New" meant that no member had a majority, which is also true of a lone survivor.

**Fix.** It now means that no member answers `Status`. etcd answers that without a majority, but only once it has had one. A survivor that was restarted is asked on its peers' port, where members with a client's address show that the cluster was once founded.

A survivor that is down cannot be told from a member that has yet to start. The flag is for a cluster's first start, as the manual says.

**Cost.** None.

**Test.** `test_two_empty_members_found_no_cluster_beside_a_survivor` in `tests/test_etcd.py`.
