"""Two disks are replaced in turn, within --keep-events. The deep audit still has its verdict.

CONTROL=1: one disk.
"""

import shutil
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict

cluster = Cluster(3, flags=["--keep-events=1h"])
load = cluster.fleet("f", 9, 4, "--rate=3000", "--shape=lean", "--incident=none")
need(load.wait() == 0, "the load failed")
cluster.settle()


def whole():
    return cluster.ready(3) and not cluster.json(0, "status")["repairing"]


for i in range(1 if CONTROL else 2):
    until(whole, 30, "every copy")
    kill(cluster.node[i])
    shutil.rmtree(cluster.data(i))
    time.sleep(2)
    cluster.start(i)
until(whole, 30, "every copy")
done = cluster.cli("deep-audit")
verdict(done.returncode == 0, f"deep-audit exits {done.returncode}: {done.stderr.strip()}")
