"""One machine has etcd and one of three stitchers, and comes back with an empty disk. That stitcher
founds a new cluster in the empty etcd before the two others can rebuild it, and both of them exit.

CONTROL=1 starts that stitcher 5 s after etcd.
"""

import os
import shutil
import signal
import time

from tests.live.support.stitchers import CONTROL, DIR, Cluster, log, log_of, need, verdict

cluster = Cluster()
fleet = cluster.fleet("f", "--hosts=3", "--seconds=10", "--rate=2000", "--shape=lean")
need(fleet.wait() == 0 and cluster.settled() and cluster.repaired(), "the cluster did not settle")
before = cluster.lines(1, "windows")
cluster.kill(0)
os.killpg(cluster.etcd.pid, signal.SIGKILL)
cluster.etcd.wait()
shutil.rmtree(DIR / "etcd")
shutil.rmtree(cluster.data(0))
time.sleep(3)
cluster.start_etcd("--bootstrap")
time.sleep(5 if CONTROL else 0)
cluster.start(0)
time.sleep(15)
exits = {i: cluster.node[i].poll() for i in (1, 2)}
for i, code in exits.items():
    if code is not None:
        cluster.start(i)
time.sleep(5)
log("exit codes:", exits, "and after a restart:", {i: cluster.node[i].poll() for i in exits})
log(log_of("node1").splitlines()[-1])
after = cluster.lines(0, "windows")
verdict(
    after == before,
    f"{len(before)} final windows",
    f"{cluster.get(0, 'windows')[0]} with {len(after or [])}",
)
