"""A gateway's collector is stopped, and started again 3 s later, under steady load.

Its callees of that time must not count as requests. CONTROL=1: it runs on.
"""

import time

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, stop, verdict

GATE, BACK = ["10.9.0.1:8000"], ["10.9.0.2:9000"]

cluster = Cluster(1, etcds=0)
tiers.collect(cluster, "back", tiers.serve("back", BACK))
server = tiers.serve("gate", GATE, BACK)
first = tiers.collect(cluster, "gate", server)
tiers.visit(GATE, 0.01)
time.sleep(3)
begin = tiers.now()
if not CONTROL:
    stop([first])
    time.sleep(3)
    tiers.collect(cluster, "gate", server, log="second")
time.sleep(3)
roots = tiers.roots(cluster, begin, tiers.now())
need(roots["gate"] > 0, "no request is listed")
verdict(roots["back"] == 0, f"{roots['back']} callees are requests")
