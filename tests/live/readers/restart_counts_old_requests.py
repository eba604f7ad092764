"""A stitcher restarts while no host reports. Its counters must not count requests from before it
started.

CONTROL=1: a host still reports.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, await_final, scrape, shop
from tests.live.support.script import CONTROL, kill, verdict


cluster = Cluster(1, etcds=0)
collector = shop(cluster, "web-1", "web", 8001)


def counted():
    return sum(
        v for k, v in scrape(cluster).items() if k.startswith("stitch_requests_failed_total")
    )


Client(8001).steady(8, 30, "/orders", {"status": 500})
await_final(cluster)
before = counted()
if not CONTROL:
    kill(collector, 15)
time.sleep(3)
kill(cluster.node[0], 15)
cluster.start(0)
time.sleep(15)  # Prometheus's usual interval.
after = counted()
verdict(after == 0, f"{before:.0f} failures before the restart, and {after:.0f} again after it")
