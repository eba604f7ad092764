"""Three machines each run a stitcher and a member of etcd, as in docs/install.md. Two are lost for
good, and the third's member had missed their last writes. The manual's steps for that are
`stitch etcd --recover` and `drain --force`. The survivor must then go on.

CONTROL=1: its member has missed nothing.
"""

import os
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, log, need, verdict
from tests.live.support.upkeep import status_of, within


def seals(seconds):
    began = time.time_ns()
    return bool(within(seconds, lambda: (status_of(cluster).get("final_before_ns") or 0) > began))


cluster = Cluster(3, etcds=3)
cluster.fleet("f", 3, 300, "--rate=1000", "--shape=lean", "--incident=none")
need(seals(30), "nothing becomes final")
time.sleep(3)
if not CONTROL and not os.getenv("NAT"):
    kill(cluster.etcd[0], signal.SIGTERM)
    time.sleep(2)
for process in cluster.node[1], cluster.node[2]:
    os.killpg(process.pid, signal.SIGKILL)
time.sleep(2 * CONTROL)
for process in cluster.etcd[1], cluster.etcd[2]:
    os.killpg(process.pid, signal.SIGKILL)
time.sleep(2)
kill(cluster.etcd[0], signal.SIGTERM)
cluster.start_etcd(0, "--recover")
need(cluster.etcd[0].wait(60) == 0, "--recover fails")
cluster.start_etcd(0)
time.sleep(5)
for i in 1, 2:
    done = cluster.cli("drain", "--force", "--wait=10", cluster.addr(i))
    log(done.returncode, (done.stdout or done.stderr).splitlines()[-1])
goes_on = seals(15)
if not goes_on:
    log([line for line in err(cluster.node[0]).splitlines() if "gone back" in line])
    log("results:", cluster.get(0, "windows?range=-20m..now").body[:200])
verdict(goes_on, f"windows become final again: {goes_on}")
