"""A server that always takes about 540 ms.

Its p99 is given as 570 ms, more than any request took.
"""

import json
import math
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, log, need, verdict, write

write("set-8001", json.dumps({"*": {"sleep": 0.56 if CONTROL else 0.537}}))
cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
time.sleep(1)
Load([8001], ["/"], 30, 12, threads=32).wait()
time.sleep(3)
took = sorted(x["latency_ns"] for x in cluster.lines(0, "requests"))
need(len(took) > 200, "too few requests")
true = took[math.ceil(0.99 * len(took)) - 1]
t = cluster.json(0, "extent")["oldest_ns"] / 1e9
said = cluster.json(0, "heatmap")["p99_ns"]
why = cluster.json(0, f"why?range={t}..&baseline={t - 5}..{t}")["range"]["latency_ns"]
log(f"{len(took)} requests, the slowest {took[-1] / 1e6:.1f} ms; `why` says {why / 1e6:.1f} ms")
verdict(
    abs(said / true - 1) < 0.04,
    (
        f"p99 is {true / 1e6:.1f} ms and is given as {said / 1e6:.1f} ms:"
        f" {100 * (said / true - 1):+.1f}%"
    ),
)
