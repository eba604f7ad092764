"""A deploy sends jobs to a new queue, for which nobody has started a worker. They pile up, and no
view has them.

CONTROL=1: it had a worker, which is stopped at the deploy.
"""

import time
from pathlib import Path

from tests.live.support.bridged import CONTROL, Cluster, Load, broker, log, need, verdict

cluster, redis = Cluster(), broker()
cluster.app(10, "web-1", "web", ["--name-routes"])
cluster.worker(20, "worker-1", "worker", "mail")
if CONTROL:
    cluster.worker(21, "worker-2", "worker", "invoices")
orders = Load("10.9.0.10", "/orders", 10, {"put": ["mail", [{}]]})
time.sleep(20)
Path("stop-worker-2").touch()
orders.plan = {"put": ["invoices", [{}]]}
time.sleep(35)
why, queues = cluster.row("why"), [row["queue"] for row in cluster.rows("queues")]
log(why["state"], why["verdict"])
need("mail" in queues, "no queue was seen")
verdict(
    "invoices" not in queues,
    f"Redis has {redis.llen('invoices')} in invoices; `queues` lists {queues}",
)
