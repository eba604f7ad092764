"""A stitcher must start, and answer, on a file system that other programs have filled.

CONTROL=1: it is not full.
"""

import contextlib
import os
from pathlib import Path

from lab.rig.disks import Disk
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, verdict
from tests.live.support.upkeep import within

Disk(Path("node0"), "xfs")
cluster = Cluster(1, etcds=0)
cluster.fleet("a", 3, 3, "--rate=1000").wait()
cluster.settle()
kill(cluster.node[0])
os.mkdir("node0/other")
with open("node0/other/file", "wb") as file:
    for bits in () if CONTROL else range(32, 11, -4):
        with contextlib.suppress(OSError):
            while True:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, 1 << bits)
cluster.start(0)
rows = within(20, lambda: cluster.lines(0, "requests?range=-10m..now"))
verdict(bool(rows), f"{len(rows or ())} requests; {err(cluster.node[0]).splitlines()[-1]}")
