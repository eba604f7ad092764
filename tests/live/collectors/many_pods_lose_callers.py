"""A host with 20 pods, which each call the same 6 ports, loses its collector.

CONTROL=1: it has 6 pods.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, verdict
from tests.live.support.tiers import collect, now, roots, serve, visit

PODS = [f"10.9.0.{10 + pod}:8000" for pod in range(6 if CONTROL else 20)]
BACK = [f"10.9.0.2:{port}" for port in range(9000, 9006)]

cluster = Cluster(1, etcds=0)
collect(cluster, "back", serve("back", BACK))
gate = collect(cluster, "gate", serve("gate", PODS, BACK))
began = now()
visit(PODS, 0.3)
time.sleep(6)
need(roots(cluster, began, now())["gate"], "the gateway served nothing")
kill(gate)
need(cluster.cli("retire", "gate").returncode == 0, "it could not be retired")
time.sleep(3)
begin = now()
time.sleep(4)
callees = roots(cluster, begin, now())["back"]
verdict(callees == 0, f"{callees} callees are requests")
