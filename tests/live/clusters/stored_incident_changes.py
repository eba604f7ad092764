"""A stored incident must read the same after thinning, though etcd is lost and a stitcher restarts.

CONTROL=1: etcd keeps its disk.
"""

import shutil
import time
from pathlib import Path

from lab.rig.fleet import Fleet
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, until, verdict

# Thinning goes by blocks of 256 s. One ends just after the calm stretch that shows it.
start = (int(time.time()) - 1000 + 612) // 256 * 256 - 612
incident = {"incident-from": 0.3, "incident-to": 0.35}
Fleet(hosts=6, seconds=900, seed=5, rate=300, start=start, shape="real", **incident).record(
    Path("in")
)
cluster = Cluster(flags=["--keep-events=1s", "--keep-graphs=40s", "--thin-after=45s"])
cluster.cli("replay", "--speed=max", "in", timeout=300)
cluster.settle()
time.sleep(12)  # Stitchers look for incidents to store every 5 s.
question = f"incidents?range={start + 200}..{start + 400}"
(stored,) = cluster.lines(0, question)
cluster.fleet("x", 3, 400, "--rate=100", "--network=1", "--incident=none")
calm = f"requests?range={start + 600}..{start + 610}&brief=true"
until(lambda: "example" in (cluster.get(0, calm).note or ""), 150, "thinning")
for process in *cluster.node.values(), cluster.etcd[0]:
    kill(process)
if not CONTROL:
    shutil.rmtree("etcd0")
cluster.start_etcd(0, "--bootstrap")
for i in cluster.node:
    cluster.start(i)
until(lambda: cluster.ready(3), 90, "the cluster")
time.sleep(20)
(now,) = cluster.lines(0, question)
changed = [key for key in stored if stored[key] != now.get(key)]
verdict(not changed, f"the incident has changed in {changed}")
