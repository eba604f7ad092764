"""Two of three disks are lost while `otlp --follow` is behind. It must go on with later windows.

CONTROL=1: one disk is lost.
"""

import shutil
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Receiver, web
from tests.live.support.script import CONTROL, STITCH, need, spawn, until, verdict


def size(node):
    return sum(file.stat().st_size for file in Path(cluster.data(node)).glob("result-graphs*"))


cluster = Cluster()
receiver = Receiver()
web(cluster, "web-1", "web", 24000)
Load([24000], ["/a"], 100, 1000)
spawn([STITCH, "otlp", "--cluster", cluster.addrs, "--follow", "--endpoint", receiver.url], "otlp")
until(lambda: receiver.bodies, 30, "spans")
receiver.busy = True
time.sleep(8)
lost = sorted(range(3), key=size, reverse=True)[: 1 if CONTROL else 2]
for i in lost:
    cluster.node[i].kill()
for i in lost:
    cluster.node[i].wait()
    shutil.rmtree(cluster.data(i))
    cluster.start(i)
until(lambda: cluster.ready(3), 60, "the cluster")
receiver.busy = False
back = time.time()
until(lambda: cluster.json(0, "status")["final_before_ns"] / 1e9 > back + 20, 120, "the seal")
need(CONTROL or cluster.json(0, "status")["results_lost"], "no result was lost")
later = cluster.lines(0, f"requests?brief=true&final=true&range={back + 10:.0f}..{back + 19:.0f}")
need(later, "no later requests")
time.sleep(40)
sent = receiver.roots()
missing = sum(each["id"].rjust(32, "0") not in sent for each in later)
verdict(not missing, f"{missing} of {len(later)} later final requests were never sent")
