"""A collector was there when the cluster had one stitcher. Two more joined, and all ran on.

Later the machine with etcd and the first stitcher comes back with a new disk, while the other two
are down. They return 15 s later with sound disks, and must get their cluster back. The collector
must not go over to a cluster that "has no data, and has at most half as many stitchers".

CONTROL=1: the collector starts once all three run. SEEDS=3: its --cluster names all three, and the
two are away for 80 s.
"""

import os
import shutil
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, log, need, until, verdict
from tests.live.support.upkeep import Host, status_of, within

SEEDS = int(os.environ.get("SEEDS", 1))
cluster = Cluster(1)
cluster.addrs = ",".join(map(cluster.addr, range(SEEDS)))
web = Host(cluster, "web", 8001)
if not CONTROL:
    web.collect()
    until(lambda: status_of(cluster).get("hosts"), 30, "the host")
for i in 1, 2:
    cluster.start(i)
until(lambda: cluster.ready(3), 30, "three stitchers")
if CONTROL:
    web.collect()
until(lambda: status_of(cluster).get("repairing") is False, 60, "two copies")
web.load()
time.sleep(8)
web.rest()
cluster.late()
before = web.listed()
need(before > 100 and not status_of(cluster)["repairing"], "too few requests, or copies")
log("owner:", status_of(cluster)["hosts"][0]["owner"])
for process in *cluster.node.values(), cluster.etcd[0]:
    kill(process)
shutil.rmtree("etcd0")
shutil.rmtree("node0")
cluster.start_etcd(0, "--bootstrap")
cluster.start(0)
time.sleep(15 if SEEDS == 1 else 80)
log("the empty stitcher lists", web.listed(), "; gone over:", "going over" in err(web.collector))
for i in 1, 2:
    cluster.start(i)
within(20, lambda: web.listed() == before)
ended = {i: err(node)[-100:] for i, node in cluster.node.items() if node.poll() is not None}
verdict(
    web.listed() == before and not ended,
    f"{web.listed()} of {before} final requests are listed; stitchers that have exited: {ended}",
)
