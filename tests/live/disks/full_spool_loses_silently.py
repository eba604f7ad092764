"""The spool's disk has no inodes left. The cluster is down for a while, as in an upgrade.
Meanwhile a collector starts, and is stopped with SIGTERM. It logs that the next one will report
what it lost. The disk is cleared, and all start again.

CONTROL=1: the disk has room.
"""


import os
import shutil
import time

from lab.rig.processes import stop
from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, log, run, verdict
from tests.live.support.upkeep import Host, brief, disk, restart


cluster = Cluster(1, etcds=0)
web = Host(cluster, "web", 8001)
disk("spool-web", "16M", "-N", "200", "-b", "4096")
os.mkdir("spool-web/logs")


def work(seconds):
    web.collect("--spool-size=4M").load()
    time.sleep(seconds)
    web.rest()
    time.sleep(0.3)
    stop(web.collector)


work(2)
stop(cluster.node[0])
if not CONTROL:
    run("sh", "-c", "cd spool-web/logs; for i in $(seq 3000); do echo > $i; done")
    log(output("df", "--output=avail,iavail", "spool-web"))
work(6)
shutil.rmtree("spool-web/logs")
restart(cluster)
work(5)
audit = cluster.settle()
log("\n".join(line for line in err(web.collector).splitlines() if "retrying" not in line))
gone = web.events() - audit["acknowledged"] - sum(audit["lost"].values())
log(brief(audit), cluster.cli("requests", "--range=-5m..now").stderr)
verdict(
    gone <= 0 or audit["missing"],
    f"{gone} events are not accounted for; {web.listed()} of {len(web.done)} requests",
)
