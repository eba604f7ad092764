"""An endpoint fails for 20 s while another of its tier is slow. Once the slow spell is stored, no
list has the failures any more. About 10 minutes.

CONTROL=1: the slow spell ends 20 s after the failures, and not five minutes.
"""

import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, span, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
search = Load("10.9.0.10", "/search", 10, {"sleep": 0.01})
cart = Load("10.9.0.10", "/cart", 10, {"sleep": 0.01})
time.sleep(25)
search.plan = {"sleep": 0.8}
time.sleep(30)
begin = time.time()
cart.plan = {"sleep": 0.01, "status": 500}
time.sleep(20)
cart.plan = {"sleep": 0.01}
time.sleep(20)
around = span(begin - 5, begin + 25)


def listed(**parameters):
    rows = cluster.rows("incidents", **parameters)
    need(
        any("sleeping in serve" in row["verdict"] for row in rows),
        f"the rise is not listed: {rows}",
    )
    return [row["verdict"] for row in rows if "answers 500" in row["verdict"]]


need(listed(), "the failures were not listed at first")
log("at first:", listed())
time.sleep(0 if CONTROL else 280)
search.plan = {"sleep": 0.01}
time.sleep(255)
print(cluster.cli("incidents").stdout)
failed = sum(row["status"] == 500 for row in cart.done)
counted = cluster.row("heatmap", range=around)["failed"]
bare, ranged = listed(), listed(range=around)
verdict(
    not bare and not ranged,
    (
        f"{failed} requests failed, and stitch counts {counted}; listed: {bare}, with --range:"
        f" {ranged}"
    ),
)
