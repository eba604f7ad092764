"""A cold backup is restored as the manual says, but on machines with other addresses, as after the
loss of a site. The cluster must come up with its results.

CONTROL=1: the addresses are the same.
"""

import shutil
import signal
import time

from lab.rig.programs import output
from tests.live.support import cluster as ports
from tests.live.support.script import CONTROL, err, kill, log, need, verdict
from tests.live.support.upkeep import within


def digests():
    return [one["digest"] for one in cluster.lines(0, "windows?range=-20m..now") or []]


def is_back():
    return bool(within(45, lambda: digests() == before))


cluster = ports.Cluster(3, etcds=3)
cluster.fleet("f", 3, 5, "--rate=1000", "--shape=lean", "--incident=none").wait()
cluster.settle()
need(before := digests(), "no results")
for process in *cluster.node.values(), *cluster.etcd.values():
    kill(process, signal.SIGTERM)
folders = [f"{kind}{i}" for kind in ("node", "etcd") for i in range(3)]
output(
    "sh", "-c", 'mkdir backup && cp -a "$@" backup && rm -r "$@" && cp -a backup/* .', "", *folders
)
if not CONTROL:
    ports.RPC_PORT += 10
    ports.ETCD_PORT += 10
    cluster.members = ",".join(f"127.0.0.1:{ports.ETCD_PORT + 2 * i}" for i in range(3))
for i in range(3):
    cluster.start_etcd(i)
    cluster.start(i)
back = is_back()
if not back:
    log([line for line in err(cluster.etcd[0]).splitlines() if not line.startswith("{")])
    log(err(cluster.node[0]).splitlines()[-3:])
    for member in cluster.etcd.values():
        kill(member, signal.SIGTERM)
    cluster.start_etcd(0, "--recover")
    cluster.etcd[0].wait(60)
    for i in range(3):
        shutil.rmtree(f"etcd{i}") if i else None
        cluster.start_etcd(i)
        time.sleep(3)
    log("after --recover it is back:", is_back())
verdict(back, f"the restored cluster gives its {len(before)} windows: {back}")
