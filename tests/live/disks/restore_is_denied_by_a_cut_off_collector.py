"""A cold copy is put back. The host that sent after the copy has gone, and the only other collector
has been cut off ever since the copy was made. With CONTROL=1 that one is killed instead.
"""

import os
import shutil
import time

from tests.live.support.operated import CONTROL, Cluster, Host, log, must, verdict

cluster = Cluster()
far = Host(cluster, "far", 8002).collect()
web = Host(cluster, "web", 8001).collect().load()
time.sleep(4)
FOLDERS = "node0", "node1", "node2", "etcd0"


def stop_all():
    for process in *cluster.node.values(), cluster.etcd[0]:
        process.stop()


def start_all():
    cluster.start_etcd(0)
    for i in range(3):
        cluster.start(i)
    cluster.await_ready()


web.collector.stop()
time.sleep(3)
for node in cluster.node.values():
    node.child.terminate()
stop_all()
far.collector.kill() if CONTROL else far.cut()
os.mkdir("backup")
must("cp", "-a", *FOLDERS, "backup")
start_all()
web.collect()
time.sleep(6)
web.collector.stop()
before = cluster.audit()["acknowledged"]
shutil.rmtree("spool-8001")
stop_all()
for folder in FOLDERS:
    shutil.rmtree(folder)
must("cp", "-a", *[f"backup/{folder}" for folder in FOLDERS], ".")
start_all()
if not CONTROL:
    far.heal()
time.sleep(12)
audit = cluster.audit()
log(f"{before - audit['acknowledged']} acknowledged events are gone")
verdict(
    any(one["reason"] == "restore" for one in audit["missing"]),
    "a restore is listed as missing",
    f"missing {audit['missing']}, lost {sum(audit['lost'].values())}, balanced {audit['balanced']}",
)
