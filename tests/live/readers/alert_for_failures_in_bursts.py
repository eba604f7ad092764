"""All requests fail for one second in every nine, against none before.

`why` says so, but StitchRequestsFail never fires.

CONTROL=1: the same share fails evenly.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Prometheus, web
from tests.live.support.script import CONTROL, log, need, verdict, write

cluster = Cluster(1, etcds=0, memory="256M")
web(cluster, "web-1", "web", 8001)
prometheus = Prometheus(1)
load = Load([8001], ["/pay"], 60, 400, threads=8)
time.sleep(20)
began = time.time()
fired = told = 0
starts = set()
for second in range(135):
    write("set-8001", json.dumps({"*": {"fail": 1 / 9 if CONTROL else second % 9 == 0}}))
    alerts = [
        alert
        for alert in prometheus.alerts()
        if alert["labels"]["alertname"] == "StitchRequestsFail"
    ]
    starts |= {alert["activeAt"] for alert in alerts}
    fired += any(alert["state"] == "firing" for alert in alerts)
    told += cluster.json(0, "why")["failures"] is not None
    time.sleep(max(0, began + second + 1 - time.time()))
need(
    all(
        prometheus.query(f"min_over_time({name}[135s]) == 1") for name in ("up", "stitch_answering")
    ),
    "a scrape failed",
)
statuses = [status for end, _, _, status in load.done if end > began]
log(f"`why` told of failures in {told} of 135 looks:", cluster.json(0, "why")["verdict"])
verdict(
    fired > 0,
    (
        f"{statuses.count(500)} of {len(statuses)} requests failed in 135 s; the alert began"
        f" {len(starts)} times, and fired for {fired} s"
    ),
)
