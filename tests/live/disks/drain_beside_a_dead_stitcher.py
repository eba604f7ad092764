"""One stitcher is dead. Another is drained, and then the dead one is given up.

Only one disk was lost, so the deep audit owes a verdict. CONTROL=1: the dead one goes first.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict


def repaired():
    until(lambda: not (cluster.json(0, "status") or {"repairing": True})["repairing"], 60, "repair")


cluster = Cluster(4, flags=["--keep-events=1h"])
load = cluster.fleet("f", 24, 4, "--rate=1000", "--shape=lean", "--incident=none")
need(load.wait() == 0, "the load failed")
cluster.settle()
repaired()
cluster.addrs = cluster.addr(0)
kill(cluster.node[1])
time.sleep(4)
for i in (1, 3) if CONTROL else (3, 1):
    need(cluster.cli("drain", "--wait=30", cluster.addr(i)).returncode == 0, "it was not drained")
    if i == 1:
        repaired()
done = cluster.cli("deep-audit")
verdict(done.returncode == 0, f"deep-audit exits {done.returncode}: {done.stderr.strip()}")
