# `stitch up --nodes 1` joined the cluster in the machine's settings

**Found by** the outside check of the operator's tools.

**How it showed.** With `etcd` under `[serve]`, the trial stitcher became a member of the real cluster and owned 2 of 9 streams.

**Cause.** For one node `up` gave no `--etcd`, and its child read the file. `advertise` and `certs` leaked in likewise.

**Fix.** `up` gives all three, with a hidden `--alone` for the first. An empty `--etcd` would have done, but then an unset shell variable would start a lone stitcher by mistake.

**Cost.** None.

**Test.** `test_up_takes_limits_from_the_settings_but_no_cluster` in `tests/test_cluster.py`.
