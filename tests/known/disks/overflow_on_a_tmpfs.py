"""Hops wait on a stitcher of 64 MB whose folder is a tmpfs. It must keep to its --memory.

What overflows to a tmpfs is memory too. CONTROL=1: the folder is on a disk.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, LAB, STITCH, need, run, spawn, verdict

LIMIT = 64 << 20
os.mkdir("node0")
need(CONTROL or run("mount", "-t", "tmpfs", "none", "node0").returncode == 0, "no tmpfs")
tape = f"{DIR}/tape"
load = "--hosts=6", "--threads=400", "--calls=100", "--request=20s", "--length=24s"
need(run(LAB, "crowd", f"--output={tape}", *load).returncode == 0, "no recordings")
cluster = Cluster(1, memory="64M")
replay = spawn([STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", tape], "replay")
most = 0
end = time.monotonic() + 45  # The replay can end long before its hops are joined.
while (replay.poll() is None or time.monotonic() < end) and most <= LIMIT:
    with open(f"/proc/{cluster.node[0].pid}/status") as status:
        own = next(int(line.split()[1]) << 10 for line in status if line.startswith("RssAnon"))
    nodes = (cluster.json(0, "status") or {}).get("nodes", [])
    most = max(most, own + (0 if CONTROL else sum(node["overflow_bytes"] for node in nodes)))
    time.sleep(0.2)
verdict(most <= LIMIT, f"it has taken {most >> 20} MB of memory")
