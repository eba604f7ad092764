"""Of two hosts, only one has --name-routes. `services` must count their endpoint as one.

CONTROL=1 gives the flag to both.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001, flags=["--name-routes"])
web(cluster, "web-2", "web", 8002, flags=["--name-routes"] if CONTROL else [])
time.sleep(2)
Load([8001, 8002], ["/kestrel/quote"], 60, 4).wait()
time.sleep(3)
edges = cluster.lines(0, "services?tier=web")
rows = {row["operation"]: row["calls"] for row in edges if not row["caller"]}
verdict(len(rows) == 1, f"its rows are {rows}")
