"""Each stitcher gets a CPU quota that the load fills to 70%. Then one of five is killed.

Answers must stay under 3 s old, and results be final again within 90 s.
CONTROL=1: the load fills 35%.
"""

import time
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

from lab.overhead.tracers import cpu_ns
from lab.suite.machine import cpu_limiter
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, kill, log, verdict

BUSY = 0.35 if CONTROL else 0.7


def ages():
    """Of the newest result and the newest final one, in seconds."""
    extent = cluster.json(0, "extent")
    return extent and [time.time() - extent[end] / 1e9 for end in ("newest_ns", "final_before_ns")]


cluster = Cluster(5, memory="1G", disk="2G")
cluster.fleet("f", 48, 130, "--shape=lean", "--rate=100000", "--incident=none")
pids = [node.pid for node in cluster.node.values()]
time.sleep(10)
before = cpu_ns(pids)
time.sleep(10)
cores = (cpu_ns(pids) - before) / 10e9 / len(pids) / BUSY
log(f"{cores:.2f} cores each")
seen = []
with ExitStack() as cgroups:
    for pid in pids:
        owner = SimpleNamespace(scratch=Path(f"{DIR}-{pid}"), callback=cgroups.callback)
        cpu_limiter(owner, pid, int(cores * 100_000))()
    time.sleep(5)
    kill(cluster.node[3])
    end = time.monotonic() + 90
    while time.monotonic() < end:
        seen += filter(None, [ages()])
        time.sleep(1)
oldest, lag = max(age for age, _ in seen), seen[-1][1]
verdict(oldest < 3 and lag < 3, f"answers up to {oldest:.1f} s old; finals end {lag:.1f} s behind")
