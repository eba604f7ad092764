"""The database's collector is stopped cleanly for 30 s, as for an upgrade. Soon after its start the
web tier gets 40 ms slower. Every request calls the database and is answered, so no verdict may say
that those calls have ceased. HOW=new starts the database's first collector then. CONTROL=1: it runs
throughout.
"""

import os
import shutil
import time

from tests.live.support.world import CONTROL, DIR, TERM, World, kill, verdict, void

hosts = ["web-1", "db-1"]
w = World(3, etcds=1)
w.trace(hosts)
if os.environ.get("HOW") == "new":
    kill(w.collectors["db-1"], TERM)
    w.names["db-1"] = "db-new"
    shutil.rmtree(DIR + "/spool-db-1")
    time.sleep(3)
client = w.client(65, rate=30, shape="45", hosts=hosts)
time.sleep(8)
if not CONTROL:
    kill(w.collectors["db-1"], TERM)
time.sleep(30)
if not CONTROL:
    w.collect("db-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
why, rows = w.json(0, "why"), w.lines(0, "requests?range=-15s..now")
why["state"] == "rise" and all(len(r["hops"]) == 2 for r in rows) or void(
    "no rise, or the collector was slow to start"
)
told = [
    x["verdict"]
    for x in [why, *w.lines(0, "incidents")]
    if "no request has come through" in x["verdict"]
]
verdict(
    not told,
    f"no word of ceased calls, as all {len(rows)} of the latest requests have the database's hop",
    f"{len(told)} verdicts with it, and the doubts {why['doubts']}: {why['verdict']}",
)
