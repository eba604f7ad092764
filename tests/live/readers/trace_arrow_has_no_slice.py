"""A server calls another just after its reply. In the Trace Event format an arrow must start
inside a slice.

CONTROL=1: it calls before its reply.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, await_final, rows, shop
from tests.live.support.script import CONTROL, need, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001), shop(cluster, "mid-1", "mid", 8002), shop(
    cluster, "db-1", "db", 8003
)
inner = {"calls" if CONTROL else "afterwards": [[8003, "/cart", {}]]}
Client(8001).steady(
    3, 10, "/orders", {"calls": [[8002, "/items", inner], [8003, "/users", {"sleep": 0.01}]]}
)
time.sleep(1)
await_final(cluster)
arrows = loose = 0
for request in rows(cluster.cli("requests", "--json")):
    events = json.loads(cluster.cli("trace", request["id"]).stdout)["traceEvents"]
    for start in (each for each in events if each["ph"] == "s"):
        arrows += 1
        track = [each for each in events if each["ph"] == "X" and each["tid"] == start["tid"]]
        loose += not any(each["ts"] <= start["ts"] <= each["ts"] + each["dur"] for each in track)
need(arrows, "arrows")
verdict(not loose, f"{loose} of {arrows} arrows start in no slice")
