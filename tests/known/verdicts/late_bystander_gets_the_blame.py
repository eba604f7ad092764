"""The web tier gets 40 ms slower. The database takes 80 ms throughout, and its collector is cut off
from 2 s before that, with default settings. The verdict must lead with the web tier's own time, and
not with the unchanged call. WAIT=5 has the windows stored without the host, so that the verdict
stays. CONTROL=1: no cut.
"""

import os
import time

from tests.live.support.world import CONTROL, World, log, verdict, void

hosts = ["web-1", "db-1"]
w = World(3, etcds=1, flags=[f"--wait-for-hosts={os.environ.get('WAIT', 90)}s"])
w.trace(hosts)
client = w.client(55, rate=30, shape="35", hosts=hosts)
time.sleep(33)
if not CONTROL:
    w.cut_host("db-1")
time.sleep(20)
why = w.json(0, "why")
why["state"] == "rise" and why["causes"] or void("no rise")
w.heal("db-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
log("incidents, once final:", [x["verdict"] for x in w.lines(0, "incidents")])
own = sum(c["share"] for c in why["causes"] if (c["tier"], c["kind"]) == ("web", "sleep"))
verdict(
    why["causes"][0]["kind"] == "sleep" and own > 0.6,
    "the web tier's sleep first, with most of the rise",
    f"{own:.0%} for it: {why['verdict']}",
)
