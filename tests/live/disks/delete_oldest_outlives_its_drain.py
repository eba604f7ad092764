"""A stitcher is drained with --delete-oldest, and has gone. Later, on full disks and with no load,
zones are added by restarts. That must delete no results.

CONTROL=1: the drain has no such flag.
"""

import json
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, log, need, out, until, verdict
from tests.live.support.upkeep import status_of


def listed():
    question = "requests?range=0..now&brief=true"
    return len(until(lambda: cluster.lines(0, question), 30, "the requests"))


cluster = Cluster(5, disk="12M")
flags = [] if CONTROL else ["--delete-oldest"]
need(cluster.cli("drain", cluster.addr(4), *flags).returncode == 0, "the drain fails")
fleet = cluster.fleet("f", 6, 200, "--rate=60000", "--shape=lean", "--incident=none", "--flat-out")
fleet.wait()
cluster.settle()
time.sleep(8)
before = listed()
need(before < json.loads(out(fleet))["requests"], f"the disks are not full: {before}")
cluster.zones = 2
for i in range(4):
    kill(cluster.node[i], signal.SIGTERM)
    cluster.start(i)
    time.sleep(2)
    until(lambda: status_of(cluster).get("repairing") is False, 60, "the repair")
time.sleep(20)
log(cluster.cli("status").stdout)
after = listed()
verdict(after == before, f"{after} of {before} stored requests are left")
