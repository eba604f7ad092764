"""A stitcher must take what a collector of 0.2.0 sends.

CONTROL=1: the collector is of 0.3.0.
"""

import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, ROOT, listening, released, until, verdict

cluster = Cluster(1, etcds=0)
cluster.program = released("981d946c" if CONTROL else "1a6a978")
cluster.collect("web-1", sys.executable, ROOT / "tests/live/support/app.py", 24000)
until(lambda: listening(24000), 60, "the server")
time.sleep(3)
made = len(Load([24000], ["/orders"], 100, 3).wait())
for _ in range(20):
    time.sleep(1)
    if (listed := len(cluster.lines(0, "requests?brief=true") or [])) == made:
        break
verdict(listed == made, f"{listed} of {made} requests are listed")
