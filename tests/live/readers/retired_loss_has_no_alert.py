"""A host dies with its collector, and is retired. `audit` lists a loss, so StitchLosesEvents must
fire.

CONTROL=1: the collector is restarted instead.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import load, shop, watch
from tests.live.support.readers import Prometheus
from tests.live.support.script import CONTROL, kill, need, verdict


cluster = Cluster(1, etcds=0)
collector, prometheus = shop(cluster, "web-1", "web", 8001), Prometheus(1)
shop(cluster, "web-2", "web", 8002)
load(8001, "/orders", {}), load(8002, "/orders", {})
time.sleep(15)
kill(collector)
if CONTROL:
    shop(cluster, "web-1", "web", 8001)
else:
    need(cluster.cli("retire", "web-1").returncode == 0, "retire")
fired = {name for look in watch(prometheus, 40) for name, _ in look}
missing = cluster.json(0, "audit")["missing"]
need(missing, "a loss in the audit")
verdict("StitchLosesEvents" in fired, f"audit lists {missing}; alerts: {fired or None}")
