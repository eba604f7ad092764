"""Two zones of two stitchers take turns, and etcd loses the second zone's turn.

Zone B dies and is marked down. Zone A dies, and etcd is copied. B runs for 20 s, and takes a new
host's events. B dies, etcd is put back, and A starts. Both collectors run and reach every stitcher
throughout, and show A a later seal. A must wait for B.

CONTROL=1: etcd is only restarted.
"""

import os
import shutil
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, log, need, until, verdict
from tests.live.support.upkeep import Host, brief, within


def hosts(i):
    status = cluster.json(i, "status") or {"hosts": []}
    return {one["host"]: (one["state"], one["acknowledged"]) for one in status["hosts"]}


def live(i):
    return sum(node["live"] for node in (cluster.json(i, "status") or {"nodes": []})["nodes"])


cluster = Cluster(4)
old = Host(cluster, "old", 8001).collect().load()
time.sleep(3)
for i in 2, 3:
    kill(cluster.node[i])
until(lambda: live(0) == 2, 30, "zone B to be marked down")
time.sleep(5)
for i in 0, 1:
    kill(cluster.node[i])
kill(cluster.etcd[0])
shutil.copytree("etcd0", "copy")
cluster.start_etcd(0)
for i in 2, 3:
    cluster.start(i)
time.sleep(8)
new = Host(cluster, "new", 8002).collect().load()
time.sleep(12)
new.rest()
time.sleep(2)
taken = hosts(2)
log("zone B:", taken)
need(taken.get("new", (0, 0))[1] > 0, "zone B took nothing")
for i in 2, 3:
    kill(cluster.node[i])
kill(cluster.etcd[0])
if not CONTROL:
    shutil.rmtree("etcd0")
    os.rename("copy", "etcd0")
cluster.start_etcd(0)
for i in 0, 1:
    cluster.start(i)
time.sleep(15)
log("zone A:", hosts(0))
for i in 2, 3:
    cluster.start(i)
within(20, lambda: live(0) == 4)
time.sleep(8)
old.rest()
for host in old, new:
    kill(host.collector, signal.SIGTERM)
within(20, lambda: (cluster.json(0, "audit") or {}).get("open") == 0)
log("zone A waited:", any("waiting for more" in err(cluster.node[i]) for i in (0, 1)))
audit = within(20, lambda: cluster.json(0, "audit"))
if not audit:
    last = {i: err(node).splitlines()[-3:] for i, node in cluster.node.items()}
    verdict(False, f"all four stitchers run, and none answers: {last}")
ended = [i for i, node in cluster.node.items() if node.poll() is not None]
verdict(
    not ended and audit["balanced"] and new.listed() == len(new.done),
    f"{old.events() + new.events()} events were sent; {brief(audit)}; {new.listed()} of the new "
    f"host's {len(new.done)} requests are listed; stitchers that have exited: {ended}",
)
