"""A stitcher finds a damaged record while it copies its log to a new one. It must go on.

CONTROL=1: nothing is damaged.
"""

import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, need, until, verdict

cluster = Cluster(1)
cluster.fleet("a", 3, 60, "--shape=lean", "--rate=300")
until(lambda: cluster.json(0, "status")["acknowledged"], 30, "the first events")
time.sleep(2)
for path in [] if CONTROL else Path(cluster.data(0)).glob("*.log"):
    with open(path, "r+b") as file:
        file.write(bytes(path.stat().st_size))
cluster.start(1)
first = cluster.node[0]
until(lambda: CONTROL or "is damaged at byte" in err(first), 30, "the damage to be found")
time.sleep(1)
until(lambda: first.poll() is not None or cluster.ready(2), 30, "the stitcher")
need(cluster.node[1].poll() is None, "the sound stitcher has ended")
verdict(first.poll() is None, f"its exit code is {first.poll()}")
