"""A host that enrolled under 0.5.0 is revoked under this release. etcd loses its disk, and the host
runs `stitch enrol` with its banned key, as the chart's pods do at each start.

CONTROL=1 only restarts etcd. The second argument is the folder of 0.5.0's program.
"""

import shutil
import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.operated import (
    CONTROL,
    OLD,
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
cluster = Cluster(certs="certs", program=OLD)
need(cluster.enrol("web").returncode == 0, "cannot enrol")
for node in cluster.node.values():
    node.stop()
cluster.program = STITCH
for i in range(3):
    cluster.start(i)
cluster.await_ready()
web = Host(cluster, "web", 8001).collect("--certs=web-certs").load()
time.sleep(3)
need(cluster.cli("revoke", "web").returncode == 0, "cannot revoke")
need(cluster.enrol("web").returncode == 1, "the banned key can enrol at once")
key = Path("web-certs/key.pem").read_text()
time.sleep(3)
cluster.etcd[0].kill()
if not CONTROL:
    shutil.rmtree("etcd0")
cluster.start_etcd(0, *["--bootstrap"] * (not CONTROL))
time.sleep(5)
until(60, "etcd", lambda: all(cluster.status(i).get("meta_store_writable") for i in range(3)))
before = cluster.audit()["acknowledged"]
log(said(cluster.enrol("web")))
time.sleep(10)
more = cluster.audit()["acknowledged"] - before
need(key == Path("web-certs/key.pem").read_text(), "it has another key")
verdict(more == 0, "no more events from the banned key", f"{more} more")
