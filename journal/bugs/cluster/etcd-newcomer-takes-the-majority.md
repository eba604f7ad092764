# One failed start of a new etcd member stopped a recovered etcd

**Found by** the outside check of the operator's tools.

**How it showed.** After `--recover`, the first newcomer's port was taken. From then on etcd had no majority, whatever was restarted. A member that already waited with an empty folder did the same in 3 of 12 runs.

**Cause.** The newcomer was added as a voter before its etcd ran, and one of two is no majority. The short-lived etcd of `--recover` listened on the usual ports, so waiting members joined it.

**Fix.** Ports are tried first. A member that joins a single voter is a learner, and its companion process has it promoted once it has caught up. `--recover` runs etcd on Unix sockets only.
The lease by which newcomers took turns is gone, since etcd allows one learner.

Trying the ports alone would have passed the check's script, and not a missing `etcd` program or a full disk.

**Cost.** A second newcomer waits until the first votes. The check of this fix found that it waited for ever if the first never started, so after 8 s it removes a learner that does not answer.

**Test.** `test_a_cluster_goes_on_from_one_members_disk` in `tests/test_etcd.py`.
