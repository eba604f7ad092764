"""A cold copy of three stitchers and etcd is put back. A fourth, added since, gets an empty folder.

The host that sent after the copy has gone meanwhile. The fourth stitcher is the first to start.
With CONTROL=1 it is the last.
"""

import os
import shutil
import time

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, Cluster, Host, log, must, need, said, verdict

must(STITCH, "certs", "--output=certs")
cluster = Cluster(certs="certs")
need(cluster.enrol("web").returncode == 0, "cannot enrol")
web = Host(cluster, "web", 8001).collect("--certs=web-certs").load()
time.sleep(4)
web.collector.stop()
cluster.settle()
FOLDERS = "node0", "node1", "node2", "etcd0"


def stop_all():
    for process in *cluster.node.values(), cluster.etcd[0]:
        process.stop()


def start(*order):
    cluster.start_etcd(0)
    for i in order:
        cluster.start(i)
        time.sleep(8 if i == order[0] else 1)  # The first must have reached etcd.
    cluster.await_ready()


stop_all()
os.mkdir("backup")
must("cp", "-a", *FOLDERS, "backup")
start(0, 1, 2, 3)
web.collect("--certs=web-certs")
begin = time.time()
time.sleep(6)
end = time.time()
web.collector.stop()
before = cluster.settle()["acknowledged"]
need(cluster.cli("revoke", "web").returncode == 0, "cannot revoke")
shutil.rmtree("spool-8001")
stop_all()
for folder in *FOLDERS, "node3":
    shutil.rmtree(folder)
must("cp", "-a", *[f"backup/{folder}" for folder in FOLDERS], ".")
start(0, 1, 2, 3) if CONTROL else start(3, 0, 1, 2)
time.sleep(3)
audit = cluster.settle()
log(f"{before - audit['acknowledged']} acknowledged events are gone")
log(said(cluster.cli("audit", role="reader")))
web.collect("--certs=web-certs")
time.sleep(6)
hosts = cluster.hosts()
verdict(
    any(one["reason"] == "restore" for one in audit["missing"]) and ("web", "open") not in hosts,
    "a restore is listed as missing, and the revoked host is refused",
    f"missing {audit['missing']}, balanced {audit['balanced']}, hosts {hosts}",
)
