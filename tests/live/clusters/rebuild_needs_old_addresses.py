"""Everything is stopped, etcd's disk is lost, and the three stitchers start at new addresses with
their own folders. They never rebuild etcd.

CONTROL=1 keeps the addresses. CONTROL=2 keeps etcd's disk.
"""

import os
import shutil
import time

from tests.live.support.stitchers import DIR, RPC, Cluster, log, log_of, need, verdict, within

control = os.environ.get("CONTROL")
cluster = Cluster()
fleet = cluster.fleet("f", "--hosts=3", "--seconds=10", "--rate=2000", "--shape=lean")
need(fleet.wait() == 0 and cluster.settled() and cluster.repaired(), "the cluster did not settle")
before = cluster.lines(1, "windows")
cluster.close()
if control != "2":
    shutil.rmtree(DIR / "etcd")
time.sleep(1)
cluster.start_etcd(*["--bootstrap"] * (control != "2"))
if control != "1":
    cluster.addr = lambda i: f"127.0.0.{i + 2}:{RPC + i}"
for i in range(3):
    cluster.start(i)
within(60, lambda: cluster.lines(0, "windows") == before)
log([line for line in log_of("node0").splitlines() if "asks" not in line][-2:])
status, body, _ = cluster.get(0, "windows")
verdict(
    cluster.lines(0, "windows") == before, f"{len(before)} final windows", f"{status} {body[:100]}"
)
