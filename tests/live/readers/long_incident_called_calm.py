"""A live cluster has 8 calm minutes, and then 90 minutes at 50 times the p99, still going on.

A bare `why` says that there is no rise.

CONTROL=1: 30 calm minutes.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0)
calm, slow = 1800 if CONTROL else 480, 5400
same = ["--shape=lean", "--rate=200", "--skew-ms=0", "--seed", 1]
start = int(time.time()) - calm - slow
cluster.fleet(
    "past",
    3,
    calm + slow,
    *same,
    "--flat-out",
    "--start",
    start,
    "--incident-from",
    calm / (calm + slow),
    "--incident-to=1",
).wait()
cluster.fleet("live", 3, 60, *same, "--incident-from=0", "--incident-to=1")
time.sleep(8)
need(cluster.json(0, "extent")["live"], "not live")
told = cluster.json(0, f"why?range=5m&baseline={start}..{start + calm}")
need(told["state"] == "rise", "no incident")
log("with periods:", told["verdict"])
bare = cluster.json(0, "why")
series = "stitch_verdict_latency_seconds{" in cluster.get(0, "/metrics").body
verdict(
    bare["state"] == "rise" and series,
    (
        f"/metrics {'has' if series else 'lacks'} the verdict, and a bare `why` says:"
        f" {bare['verdict']}"
    ),
)
