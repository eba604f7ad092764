"""A quick endpoint gets slower, and stays far below its entry tier's p99, which does not move.

StitchLatencyRose says that the tier's p99 rose, and gives the endpoint's.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Prometheus, web
from tests.live.support.script import CONTROL, log, need, verdict, write

cluster = Cluster(1, etcds=0, memory="256M")
write("set-8001", '{"/report": {"sleep": 0.4}, "/ping": {"sleep": 0.002}}')
web(cluster, "web-1", "web", 8001, flags=["--name-routes"])
prometheus = Prometheus(1)
Load([8001], ["/report", "/ping"], 30, 300, threads=24)
time.sleep(25)


def p99():
    return float(prometheus.query("stitch_latency_p99_seconds")[0]["value"][1])


before = p99()
write(
    "set-8001",
    json.dumps({"/report": {"sleep": 0.4}, "/ping": {"sleep": 0.002 if CONTROL else 0.08}}),
)
end = time.time() + 145
while time.time() < end and not prometheus.alerts("firing"):
    time.sleep(2)
texts = [
    alert["annotations"]["summary"]
    for alert in prometheus.alerts("firing")
    if alert["labels"]["alertname"] == "StitchLatencyRose"
]
log(texts)
need(p99() < 1.2 * before, "the tier's p99 rose")
verdict(
    not any(text.startswith("p99 at web is") for text in texts),
    f"{len(texts)} alerts, while web's p99 went from {1000 * before:.0f} to {1000 * p99():.0f} ms",
)
