"""Three stitchers at their --disk limit stop, and two come back. The chart's probe must pass.

CONTROL=1: the disks are not at their limit.
"""

import signal
from contextlib import suppress

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict

cluster = Cluster(3, disk="1G" if CONTROL else "12M")
load = cluster.fleet("a", 6, 170, "--shape=lean", "--rate=20000", "--incident=none", "--flat-out")
need(load.wait() == 0, "the load failed")
cluster.settle()
for i in range(3):
    kill(cluster.node[i], signal.SIGTERM)
for i in range(2):
    cluster.start(i)
cluster.fleet("live", 3, 200, "--shape=lean", "--rate=300")
until(lambda: cluster.get(0, "/readyz").status == 200, 30, "a stitcher")


def ready():
    return sum(cluster.get(i, "/readyz?repaired=true").status == 200 for i in range(2))


with suppress(TimeoutError):
    until(ready, 40, "the probe")
verdict(ready(), f"{ready()} of 2 stitchers pass the chart's probe")
