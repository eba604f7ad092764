"""All workers die for the third time that day. No burst of jobs was ever made, but it is taken for
a usual one.

CONTROL=1: they have died only once before.
"""

import time
from pathlib import Path

from tests.live.support.bridged import CONTROL, Cluster, Load, broker, log, need, verdict

cluster, redis = Cluster(), broker()
cluster.app(10, "web-1", "web", ["--name-routes"])
cluster.worker(20, "worker-1", "worker", "mail")
Load("10.9.0.10", "/orders", 5, {"put": ["mail", [{}]]})
time.sleep(20)
for earlier in range(2):
    if not (CONTROL and earlier):
        Path("stop-worker-1").touch()
    time.sleep(30)
    Path("stop-worker-1").unlink(missing_ok=True)
    time.sleep(20)
Path("stop-worker-1").touch()
time.sleep(38)
why, queue, metrics = cluster.row("why"), cluster.row("queues"), cluster.scrape()
alert = [
    value for name, value in metrics.items() if name.startswith("stitch_verdict_backlog_seconds")
]
need(queue.get("waiting", 0) > 100, f"the queue: {queue}")
log(
    f"Redis has {redis.llen('mail')}; queues: {queue['waiting']} wait, for"
    f" {queue['oldest_ns'] / 1e9:.0f} s; the alert's metric: {alert}"
)
log(why["state"], why["verdict"], "| note:", why["note"])
Path("stop-worker-1").unlink()
time.sleep(10)
listed = [row["verdict"] for row in cluster.rows("incidents") if row["state"] == "backlog"]
log("listed afterwards:", listed)
verdict(
    not queue["backlog"] and not alert,
    f"the last and longest outage is a backlog: {bool(queue['backlog'])}",
)
