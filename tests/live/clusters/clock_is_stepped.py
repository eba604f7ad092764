"""A lone stitcher's clock is stepped forward by 3 s, and then another collector starts.

No callee may count as a request.

STEP=20: by so many seconds. CONTROL=1: by none.
"""

import os
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from lab.rig.clocks import follow_clock, set_clock
from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, need, stop, verdict

STEP = 0 if CONTROL else int(os.environ.get("STEP", 3))
CLOCK = Path("clock").resolve()
set_clock(CLOCK, 0)
with patch.dict(os.environ, follow_clock(CLOCK, at_once=False)):
    cluster = Cluster(1, etcds=0)
collectors = []
for i in range(3):
    collectors.append(web(cluster, f"back-{i}", "back", 8010 + i))
    collectors.append(web(cluster, f"front-{i}", "front", 8000 + i, 8010 + i))
time.sleep(3)
load = Load([8000, 8001, 8002], ["/pay"], 60, 80 if STEP > 5 else 30, threads=3)
time.sleep(3)
set_clock(CLOCK, STEP)
time.sleep(6)
collectors.append(web(cluster, "front-3", "front", 8003, 8010))
made = len(Load([8003], ["/pay"], 20, 15, threads=1).wait()) + len(load.wait())
lead = cluster.json(0, "status")["now_ns"] / 1e9 - time.time()
need(CONTROL or lead > 0.3, "the cluster's time has not moved")
stop(collectors)
cluster.settle()
listed = cluster.lines(0, "requests")
shapes = Counter(">".join(hop["tier"] for hop in request["hops"]) for request in listed)
# A large step is no slew, so requests that are under way just then may lose their callees.
marked = sum(len(r["hops"]) == 1 and bool(r["doubts"]) for r in listed if STEP > 5)
holds = len(listed) == shapes["front>back"] + marked == made and not shapes["back"]
verdict(holds, f"{dict(shapes)} for {made} requests; {marked} say that they lack a hop")
