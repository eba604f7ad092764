"""Every request hangs, and goes on hanging. After about 11 minutes StitchLatencyRose resolves."""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Prometheus, web
from tests.live.support.script import CONTROL, log, until, verdict, write

cluster = Cluster(1, etcds=0, memory="256M")
web(cluster, "app-1", "app", 8002)
web(cluster, "edge-1", "edge", 8001, 8002)
write("set-8002", '{"*": {"sleep": 0.02}}')
prometheus = Prometheus(1, "10s", "10s")
load = Load([8001], ["/pay"], 20, 1100, threads=24)
time.sleep(150)
write("set-8002", '{"*": {"sleep": 0.5}}' if CONTROL else '{"*": {"hang": true}}')
began = time.time()


def firing():
    return any(
        (
            alert["labels"]["alertname"] == "StitchLatencyRose"
            for alert in prometheus.alerts("firing")
        )
    )


until(firing, 200, "the alert")
log("firing")
quiet = []
while time.time() < began + 730:
    time.sleep(5)
    if not firing():
        quiet.append(time.time() - began)
log(
    "finished since:",
    sum(end > began + 5 for end, *_ in load.done),
    "; alerts now:",
    [alert["labels"]["alertname"] for alert in prometheus.alerts()],
    "; why:",
    cluster.json(0, "why")["verdict"],
)
verdict(
    not quiet,
    f"the alert was silent in {len(quiet)} looks"
    + (f", from {quiet[0]:.0f} s into the incident" if quiet else ""),
)
