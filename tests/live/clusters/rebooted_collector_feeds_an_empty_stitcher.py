"""A site goes down. The machine with etcd and the first stitcher comes back with a new disk.

A traced host boots too, with its old spool. The other two stitchers return 15 s later with sound
disks, and must get their cluster back. The collector had been started when the cluster had one
stitcher, and is killed.

HOW=clean: it was started once all three ran, names all three, and is stopped with SIGTERM.
CONTROL=1: it was started once all three ran, and is killed.
"""

import os
import shutil
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, log, need, until, verdict
from tests.live.support.upkeep import Host, status_of, within

CLEAN = os.environ.get("HOW") == "clean"
EARLY = not CLEAN and not CONTROL
cluster = Cluster(1)
cluster.addrs = ",".join(map(cluster.addr, range(3 if CLEAN else 1)))
web = Host(cluster, "web", 8001)
if EARLY:
    web.collect()
    until(lambda: status_of(cluster).get("hosts"), 30, "the host")
for i in 1, 2:
    cluster.start(i)
until(lambda: cluster.ready(3), 30, "three stitchers")
if not EARLY:
    web.collect()
until(lambda: status_of(cluster).get("repairing") is False, 60, "two copies")
web.load()
time.sleep(20)
web.rest()
cluster.late()
before = web.listed()
need(before > 100 and not status_of(cluster)["repairing"], "too few requests, or copies")
kill(web.collector, signal.SIGTERM if CLEAN and not CONTROL else signal.SIGKILL)
for process in *cluster.node.values(), cluster.etcd[0]:
    kill(process)
shutil.rmtree("etcd0")
shutil.rmtree("node0")
cluster.start_etcd(0, "--bootstrap")
cluster.start(0)
web.collect()
time.sleep(15)
log("the empty stitcher lists", web.listed())
for i in 1, 2:
    cluster.start(i)
within(15, lambda: web.listed() == before)
ended = {i: err(node)[-60:] for i, node in cluster.node.items() if node.poll() is not None}
verdict(
    web.listed() == before and not ended,
    f"{web.listed()} of {before} final requests are listed; stitchers that have exited: {ended}",
)
