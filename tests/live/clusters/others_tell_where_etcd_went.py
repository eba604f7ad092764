"""All of etcd's members are moved while one stitcher is cut off. The others must tell it where.

CONTROL=1: only the first is moved.
"""

import signal
import time

from lab.rig.network import nft
from tests.live.support.cluster import ETCD_PORT, Cluster, cut
from tests.live.support.script import CONTROL, err, kill, need, until, verdict
from tests.live.support.upkeep import within


def address(i):
    return f"127.0.0.1:{ETCD_PORT + 2 * i}"


def reaches_etcd():
    return within(60, lambda: (cluster.json(0, "status") or {}).get("meta_store_reachable"))


cluster = Cluster(3, etcds=3)
need(reaches_etcd(), "it never reached etcd")
cut(0)
for old in range(1 if CONTROL else 3):
    kill(cluster.etcd[old], signal.SIGTERM)
    cluster.members = ",".join(map(address, range(old + 1, old + 4)))
    cluster.start_etcd(old + 3, f"--replaces={address(old)}")
    until(lambda: "joining the other" in err(cluster.etcd[old + 3]), 20, "the new member")
    time.sleep(3)
nft("delete table inet cut0")
found = reaches_etcd()
verdict(found, f"it reaches etcd with no restart: {found}")
