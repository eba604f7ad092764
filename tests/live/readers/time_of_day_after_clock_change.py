"""Summer time ended about three hours ago. A time of day 55 minutes from now was last seen
yesterday, so a range from it must list none of the requests that were just made.

CONTROL=1: no change of the clocks.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, await_final, rows, shop
from tests.live.support.script import CONTROL, log, need, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001)
client = Client(8001)
client.steady(2, 30, "/orders")
await_final(cluster)
now = time.gmtime()
offset = 12 - now.tm_hour  # So it is just after local noon.
day = now.tm_yday - 1
os.environ["TZ"] = f"AAA{-offset}" + ("" if CONTROL else f"BBB,{(day + 200) % 365}/2,{day}/10")
time.tzset()


def clock(ahead):
    return time.strftime("%H:%M", time.localtime(time.time() + ahead))


need(
    time.localtime().tm_isdst == 0
    and time.localtime(time.time() - 86400).tm_isdst == (not CONTROL),
    "the zone",
)
# Yesterday's, so long before the first request. An hour before today's, it is around them.
asked = f"{clock(3600 - 300)}..{clock(3600 + 300)}"
listed = cluster.cli("requests", "--json", "--range", asked)
log(os.environ["TZ"], "now", clock(0), "asked", asked, listed.returncode, listed.stderr)
verdict(
    not rows(listed),
    f"at {clock(0)}, --range {asked} lists {len(rows(listed))} of {len(client.log)} new requests",
)
