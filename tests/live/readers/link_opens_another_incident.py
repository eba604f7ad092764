"""The id of an incident that goes on opens an older one, which was in progress when it began. About
9 minutes.

CONTROL=1: it ends after half a minute, and so is stored too.
"""

import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
cluster.app(20, "db-1", "db")
quick = {"calls": [["10.9.0.20", "/items", {"sleep": 0.01}]]}
search = Load("10.9.0.10", "/search", 10, quick)
cart = Load("10.9.0.10", "/cart", 10, {"sleep": 0.01})
time.sleep(25)
cart.plan = {"sleep": 0.01, "status": 500}
time.sleep(30)
search.plan = {"calls": [["10.9.0.20", "/items", {"sleep": 0.8}]]}
time.sleep(8)
cart.plan = {"sleep": 0.01}
time.sleep(30)


def is_the_rise(row):
    return "db-1 sleeping in serve" in row.get("verdict", "")


def listed():
    rows = list(filter(is_the_rise, cluster.rows("incidents")))
    need(rows, "the rise is not listed")
    return rows[-1]


why = cluster.row("why", incident=listed()["incident"])
need(is_the_rise(why), f"at first its id gave: {why}")
if CONTROL:
    search.plan = quick
end = time.time() + 430
while is_the_rise(why) and time.time() < end:
    time.sleep(15)
    row = listed()
    why = cluster.row("why", incident=row["incident"])
    need(why, "no answer")
log("listed:", row["incident"], "ended:", row["ended_ns"], row["verdict"])
log("opened:", why["incident"], why["verdict"], "| note:", why["note"])
verdict(not is_the_rise(why), f"the id of the listed rise opens it: {is_the_rise(why)}")
