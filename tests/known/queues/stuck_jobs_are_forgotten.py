"""The workers die, 100 jobs are left in the queue, and no more are made. After four minutes all is
called calm.

CONTROL=1: one more job is made every 20 s.
"""

import time
from pathlib import Path

from tests.live.support.bridged import CONTROL, Cluster, Load, broker, log, need, verdict

cluster, redis = Cluster(), broker()
cluster.app(10, "web-1", "web", ["--name-routes"])
cluster.worker(20, "worker-1", "worker", "mail")
Load("10.9.0.10", "/products", 10, {"sleep": 0.01})
orders = Load("10.9.0.10", "/orders", 10, {"put": ["mail", [{}]]})
time.sleep(15)
orders.rate = 0
time.sleep(1)
Path("stop-worker-1").touch()
time.sleep(1)
for _ in range(100):
    orders.one()
    time.sleep(0.05)
last = time.time()
orders.rate = 0.05 if CONTROL else 0


def look():
    why, queues, metrics = cluster.row("why"), cluster.rows("queues"), cluster.scrape()
    alert = [
        value
        for name, value in metrics.items()
        if name.startswith("stitch_verdict_backlog_seconds")
    ]
    # fmt: skip
    log(
        (
            f"{time.time() - last:.0f} s later Redis has {redis.llen('mail')}; queues:"
            f" {[q['waiting'] for q in queues]};"
        ),
        (
            f"the alert's metric: {alert}; why is {why['state']}: {why['verdict']}; note:"
            f" {why['note']}"
        ),
    )
    return why["state"] == "backlog" or "backlogs" in why, alert, queues


time.sleep(20)
need(all(look()), "the backlog was not seen at first")
time.sleep(last + 255 - time.time())
told, alert, queues = look()
log("incidents:", [(row["state"], row["ended_ns"]) for row in cluster.rows("incidents")])
verdict(
    not told and not alert and not queues,
    f"{redis.llen('mail')} jobs wait with no worker; why tells of it: {told}",
)
