"""Two of three disks are lost when all is final. `audit` must not balance with results gone.

CONTROL=1: one disk is lost.
"""

import shutil
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, until, verdict


def size(node):
    return sum(file.stat().st_size for file in Path(cluster.data(node)).glob("result-*"))


cluster = Cluster()
need(cluster.fleet("web", 4, 10).wait() == 0, "the hosts failed")
cluster.settle()
until(lambda: not cluster.json(0, "status")["repairing"], 60, "the copies")
lost = sorted(range(3), key=size, reverse=True)[: 1 if CONTROL else 2]
for i in lost:
    cluster.node[i].kill()
for i in lost:
    cluster.node[i].wait()
    shutil.rmtree(cluster.data(i))
    cluster.start(i)
until(lambda: cluster.ready(3), 60, "the cluster")
time.sleep(40)
gone = cluster.json(0, "status")["results_lost"]
need(CONTROL or gone, "no result was lost")
audit = until(lambda: cluster.json(0, "audit"), 20, "an audit")
verdict(audit["balanced"] != gone, f"results_lost is {gone}, and balanced {audit['balanced']}")
