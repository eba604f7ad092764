# etcd's service stayed down after a full disk

Found by the second outside check of operations. A member that restarted while its disk was full panicked, and systemd did not start it again once there was room.

**Cause.** `stitch etcd` becomes etcd. A Go panic exits with 2, which the unit took for our own code for wrong settings.

**Fix.** The unit sets `GOTRACEBACK=crash`, so a panic ends in SIGABRT.

**Cost.** None.

**Test.** `clusters/etcd_unit_stays_down_after_a_full_disk`, under a real systemd.
