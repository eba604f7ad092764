"""The blame of a final range that 0.2.0 stored keeps its holders through the upgrade and new disks.

CONTROL=1: this release stored it.
"""

import json
import os
import shutil
import signal
import time
from collections import Counter
from itertools import pairwise

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, STITCH, kill, need, released, spawn, until, verdict

SECONDS = 14


def blame():
    until(lambda: cluster.ready(3) and not cluster.json(0, "status")["repairing"], 90, "repair")
    time.sleep(2)
    rows = cluster.lines(0, f"blame?range={began}..{began + SECONDS - 1}")
    need(rows, "there is no blame")
    times = Counter()
    for row in rows:
        owner = {key: value for key, value in row.items() if key != "ns" and value is not None}
        times[json.dumps(owner, sort_keys=True)] += row["ns"]
    return times


cluster = Cluster(3, program=STITCH if CONTROL else released("1a6a978"))
# Waits for a CPU must have more holders than a window has rows.
cpus = os.sched_getaffinity(0)
os.sched_setaffinity(0, sorted(cpus)[-2:])
collectors = [web(cluster, "back", "back", 8002), web(cluster, "front", "front", 8001, 8002)]
others = [spawn(["sh", "-c", "while :; do seq 300000; done >/dev/null"], "busy") for _ in range(4)]
os.sched_setaffinity(0, cpus)
began = int(time.time())
Load([8001], ["/a", "/b"], 200, SECONDS, threads=32).wait()
for process in others + collectors:
    kill(process, signal.SIGTERM)
cluster.settle()
seen = [blame()]

for node in cluster.node.values():
    kill(node, signal.SIGTERM)
cluster.program = STITCH
for i in range(3):
    cluster.start(i)
seen.append(blame())
for i in range(3):
    kill(cluster.node[i])
    shutil.rmtree(cluster.data(i))
    cluster.start(i)
    time.sleep(1)
    seen.append(blame())
moved = [(before - after).total() / before.total() for before, after in pairwise(seen)]
shares = ", ".join(f"{share:.2%}" for share in moved)
verdict(not any(moved), f"time that changed rows at the upgrade and each new disk: {shares}")
