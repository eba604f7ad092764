"""A spool overflows in an outage of the cluster. Its host serves its clients all the while.

No incident may say that they were not served.

CONTROL=1: the spool is large enough.
"""

import time

from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, log, need, verdict
from tests.live.support.upkeep import Host, brief, restart

cluster = Cluster(1, etcds=0)
web = Host(cluster, "web", 8001).collect("--spool-size=" + ("4M" if CONTROL else "32K")).load()
time.sleep(20)
stop(cluster.node[0])
time.sleep(18)
restart(cluster)
time.sleep(12)
cluster.late()
audit = cluster.json(0, "audit")
log(brief(audit))
need(CONTROL or audit["lost"]["spool_full"], "nothing was dropped")
pause = max(b - a for a, b in zip(web.done, web.done[1:]))
need(pause < 2, "the client did pause")
reply = cluster.get(0, "incidents")
stops = [row["verdict"] for row in reply.lines() if row["state"] == "stopped"]
log("note:", reply.note)
web.rest()
verdict(not stops, f"the client's longest pause was {pause:.2f} s; incidents: {stops}")
