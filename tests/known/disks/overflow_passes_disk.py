"""Hops wait on a stitcher of 64 MB with a --disk of 100 MB. It must keep to that too.

CONTROL=1: it has enough memory.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, LAB, STITCH, need, run, spawn, verdict

LIMIT = 100 << 20
tape = f"{DIR}/tape"
load = "--hosts=6", "--threads=400", "--calls=100", "--request=20s", "--length=24s"
need(run(LAB, "crowd", f"--output={tape}", *load).returncode == 0, "no recordings")
cluster = Cluster(1, memory="1G" if CONTROL else "64M", disk="100M")
spawn([STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", tape], "replay")
most = 0
end = time.monotonic() + 45
while time.monotonic() < end and most <= LIMIT:
    nodes = (cluster.json(0, "status") or {}).get("nodes", [])
    most = max(most, sum(node["disk_bytes"] for node in nodes))
    time.sleep(0.2)
verdict(most <= LIMIT, f"it has taken {most >> 20} MB of disk")
