"""The cluster is away for 8 s, and a spool's disk dies meanwhile. The cluster comes back.

A collector does without a dead disk if nothing waited on it. It must here too: count what was
spooled as `spool_damaged`, and send what it traces from then on.

CONTROL=1: the disk dies just before the outage, and so holds no batch.
"""

import time
from pathlib import Path

from lab.rig.disks import Disk
from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, log, need, verdict
from tests.live.support.upkeep import Host, brief, final_age, restart, status_of, within

cluster = Cluster(1, etcds=0)
disk = Disk(Path("spool-web"), "xfs")
Host(cluster, "other", 8002).collect().load(5)
web = Host(cluster, "web", 8001).collect().load()
time.sleep(4)
if CONTROL:
    disk.cut_power()  # XFS does the same when its device fails: each call then gives EIO.
stop(cluster.node[0])
time.sleep(8)
if not CONTROL:
    need(list(disk.folder.glob("*.batches")), "nothing was spooled")
    disk.cut_power()
restart(cluster)
back = time.time()


def fresh():
    return len(cluster.lines(0, f"requests?range={back:.3f}..now&entry=web&brief=true") or [])


# Twice as long as a collector tries to read one file.
within(150, lambda: fresh() and final_age(status_of(cluster)) < 5)
need(web.collector.poll() is None, "the collector has ended")
age = final_age(status_of(cluster))
log("\n".join(line for line in err(web.collector).splitlines() if "retrying" not in line))
log(brief(cluster.json(0, "audit")))
made = sum(end > back for end in web.done)
verdict(
    fresh() and age < 5,
    f"{time.time() - back:.0f} s after the cluster's return, {fresh()} of web's {made} new "
    f"requests are listed, and final results are {age} s old",
)
