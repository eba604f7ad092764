"""Two of five stitchers are down, and the old hosts are silent. A new one gets fresh answers."""

import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import kill, verdict

cluster = Cluster(5)


def fresh_requests():
    windows = cluster.lines(2, f"windows?range={int(time.time()) - 3}..now") or []
    return sum(window["requests"] for window in windows)


old = cluster.fleet("old", 9, 300, "--rate=5000")
time.sleep(10)
kill(old, signal.SIGSTOP)
time.sleep(3)
for i in 0, 1:
    kill(cluster.node[i])
time.sleep(4)
cluster.fleet("new", 3, 300, "--rate=5000", "--network=2")
time.sleep(15)
found = fresh_requests()
verdict(found > 0, f"{found} requests in the last 3 s")
