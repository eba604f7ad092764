"""The callees of a host that dies in its first window must not be stored as requests from outside.

CONTROL=1: no host dies.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, until, verdict

cluster = Cluster(1, flags=["--wait-for-hosts=5s"], etcds=0)
deaths = [] if CONTROL else ["--die-every=0.4"]
cluster.fleet(
    "a", 120, 12, "--rate=400", "--shape=real", "--incident=none", "--seed", "3", *deaths
).wait()
end = time.time_ns() - 2 * 10**9
until(lambda: (cluster.json(0, "status")["stored_before_ns"] or 0) > end, 90, "stored windows")
rows = cluster.lines(0, "requests?range=-10m..now")
need(len(rows) > 1000, "too few requests")
invented = sum(row["hops"][0]["tier"] != "gateway" for row in rows)
verdict(not invented, f"{invented} of {len(rows)} requests from outside begin behind the gateways")
