"""All of etcd's members are moved, one by one as the manual says, under a running stitcher.

CONTROL=1: only the first.
"""

import signal
import time

from tests.live.support.cluster import ETCD_PORT, Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict


def address(i):
    return f"127.0.0.1:{ETCD_PORT + 2 * i}"


def seals():
    began = time.time()
    while time.time() < began + 15:
        if ((cluster.json(0, "status") or {}).get("final_before_ns") or 0) / 1e9 > began:
            return True
        time.sleep(0.2)
    return False


cluster = Cluster(1, etcds=3)
cluster.fleet("f", 3, 120, "--rate=300", "--shape=lean", "--incident=none")
need(seals(), "nothing is sealed")
for old in range(1 if CONTROL else 3):
    kill(cluster.etcd[old], signal.SIGTERM)
    cluster.members = ",".join(map(address, range(old + 1, old + 4)))
    cluster.start_etcd(old + 3, f"--replaces={address(old)}")
    until(lambda: "joining the other" in open(f"etcd{old + 3}.log").read(), 20, "the new member")
    time.sleep(3)
sealed = seals()
verdict(sealed, f"windows become final after the moves: {sealed}")
