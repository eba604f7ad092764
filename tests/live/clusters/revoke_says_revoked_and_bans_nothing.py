"""Within a day of a restore, a host that has enrolled again and is stopped is revoked by its id.

CONTROL=1 restarts the cluster on its own folders.
"""

import os
import shutil
import time

from lab.rig.programs import STITCH
from tests.live.support.operated import (
    CONTROL,
    Cluster,
    Host,
    log,
    must,
    need,
    said,
    until,
    verdict,
)

must(STITCH, "certs", "--output=certs")
cluster = Cluster(certs="certs")
need(cluster.enrol("web").returncode == 0, "cannot enrol")
web = Host(cluster, "web", 8001).collect("--certs=web-certs")
time.sleep(3)
web.collector.stop()
for process in *cluster.node.values(), cluster.etcd[0]:
    process.stop()
for folder in () if CONTROL else ("node0", "node1", "node2", "etcd0"):
    os.rename(folder, "original")
    must("cp", "-a", "original", folder)
    shutil.rmtree("original")
cluster.start_etcd(0)
for i in range(3):
    cluster.start(i)
cluster.await_ready()
need(cluster.enrol("web").returncode == 0, "cannot enrol again")
web.collect("--certs=web-certs")
time.sleep(3)
(key,) = {one["id"] for one in cluster.status()["hosts"] if one["state"] == "open"}
web.collector.stop()
until(30, "its stream to end", lambda: not cluster.hosts())
done = cluster.cli("revoke", key)
log(said(done))
web.collect("--certs=web-certs").load()
time.sleep(5)
sends = any(one["acknowledged"] > 0 for one in cluster.status()["hosts"])
verdict(
    done.returncode != 0 or not sends,
    "revoke fails, or the host is shut out",
    f"exit {done.returncode}, and the host sends: {sends}",
)
