"""A collector starts while its spool's disk hangs. The cluster and the network are well.

CONTROL=1: the disk does not hang.
"""


import time
from contextlib import nullcontext

from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, log, verdict
from tests.live.support.upkeep import Host, brief, disk, final_age, frozen, status_of


cluster = Cluster(1, etcds=0)
other = Host(cluster, "other", 8002).collect().load(5)
web = Host(cluster, "web", 8001)
disk("spool-web")
with nullcontext() if CONTROL else frozen("spool-web"):
    web.collect().load()
    for _ in range(1 if CONTROL else 9):
        time.sleep(10)
        status = status_of(cluster)
        log(final_age(status), [h["host"] for h in status["hosts"]], status.get("waiting_for"))
time.sleep(5)
for host in web, other:
    host.rest()
    stop(host.collector)
audit = cluster.settle()
log(err(web.collector), brief(audit))
verdict(web.listed() == len(web.done), f"{web.listed()} of {len(web.done)} requests")
