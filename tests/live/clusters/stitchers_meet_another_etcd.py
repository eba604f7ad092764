"""A member with a new disk founds an etcd of its own by mistake. The other two restart in turn.

They keep their majority, so the stitchers must go on, as must one that restarts.
CONTROL=1: it joins them, as the manual says.
"""

import shutil
import signal
import time

from tests.live.support.cluster import ETCD_PORT, Cluster
from tests.live.support.script import CONTROL, STITCH, kill, listening, spawn, until, verdict

FIRST = f"127.0.0.1:{ETCD_PORT}"

cluster = Cluster(3, etcds=3)
cluster.fleet("f", 3, 4, "--rate=300", "--shape=lean", "--incident=none").wait()
cluster.settle()
kill(cluster.etcd[0], signal.SIGTERM)
shutil.rmtree("etcd0")
if CONTROL:
    cluster.start_etcd(0)
else:
    alone = f"--listen={FIRST}", f"--members={FIRST}", "--bootstrap"
    spawn([STITCH, "etcd", "--data=other", *alone], "other")
until(lambda: listening(ETCD_PORT), 30, "an etcd at the first address")
time.sleep(5)
for i in 1, 2:
    kill(cluster.etcd[i], signal.SIGTERM)
    cluster.start_etcd(i)
    time.sleep(8)
kill(cluster.node[2], signal.SIGTERM)
cluster.start(2)
time.sleep(5)
running = sum(node.poll() is None for node in cluster.node.values())
if running == 3:
    cluster.fleet("g", 3, 4, "--rate=300", "--shape=lean", "--incident=none").wait()
verdict(running == 3 and cluster.settle()["balanced"], f"{running} of 3 stitchers run")
