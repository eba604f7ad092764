"""The metric that the latency alert prints as p99 holds whichever percentile the verdict chose.

CONTROL=1: the endpoint has no usual slow tail, so the verdict is about p99.
"""

import random
import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
cluster.app(20, "db-1", "db")
usual = 0.01


def tail():
    return not CONTROL and random.random() < 0.06


load = Load(
    "10.9.0.10",
    "/search",
    40,
    lambda: {"sleep": 2} if tail() else {"calls": [["10.9.0.20", "/items", {"sleep": usual}]]},
)
time.sleep(50)
usual, begin = 0.3, time.time()
time.sleep(30)
why, metrics = cluster.row("why"), cluster.scrape()
times = sorted(row["end"] - row["start"] for row in load.between(begin, time.time()))
true = times[int(0.99 * len(times))]
told = [
    value for name, value in metrics.items() if name.startswith("stitch_verdict_latency_seconds")
]
log(why["verdict"])
log(
    {
        name: value
        for name, value in metrics.items()
        if "p99" in name or "verdict_latency" in name or "baseline" in name
    }
)
need(told, "no rise was found")
verdict(
    told[0] < true / 2,
    f"the alert would say that p99 is {told[0]:.3f} s; the clients' is {true:.3f} s",
)
