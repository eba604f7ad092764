"""`incidents --range` drops an incident that still goes on, once a short one beside it has been
stored.

CONTROL=1: the long one ends just after the range.
"""

import json
import time

from tests.live.support.bridged import CONTROL, Cluster, Load, get, log, need, span, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
cluster.app(20, "db-1", "db")
search = Load("10.9.0.10", "/search", 15, {"calls": [["10.9.0.20", "/items", {"sleep": 0.01}]]})
cart = Load("10.9.0.10", "/cart", 15, {"sleep": 0.01})
begin = time.time()
time.sleep(20)
search.plan = {"calls": [["10.9.0.20", "/items", {"sleep": 0.4}]]}
time.sleep(18)
cart.plan = {"sleep": 0.01, "status": 500}
time.sleep(8)
cart.plan = {"sleep": 0.01}
time.sleep(8)
asked = span(begin, time.time())
if CONTROL:
    search.plan = {"calls": [["10.9.0.20", "/items", {"sleep": 0.01}]]}


def lists_the_rise():
    status, body, note = get(7500, f"/api/v1/incidents?range={asked}")
    need(status == 200, body)
    rows = [json.loads(line) for line in body.splitlines()]
    return any("db" in row["verdict"] and "rose" in row["verdict"] for row in rows), rows, note


time.sleep(10)
listed, rows, note = lists_the_rise()
log("at first:", [row["verdict"] for row in rows], note)
need(listed and len(rows) >= 2, "the incidents were not found at first")
end = time.time() + 250
while listed and time.time() < end:
    time.sleep(5)
    listed, rows, note = lists_the_rise()
log("later:", [row["verdict"] for row in rows], note)
log("why, of that range:", cluster.row("why", range=asked)["verdict"])
verdict(not listed, f"the same final range lists the rise of 400 ms: {listed}")
