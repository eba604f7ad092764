"""Another program takes every free block of a lone stitcher's file system, and it is restarted.

It must start, and delete the graphs that are past their age.

CONTROL=1: the file system is not filled.
"""

import os
from contextlib import suppress

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, kill, need, run, until, verdict

folder = f"{DIR}/node0"
os.mkdir(folder)
need(run("mount", "-t", "tmpfs", "-o", "size=200M", "none", folder).returncode == 0, "no tmpfs")
cluster = Cluster(1, etcds=0, disk="100M")
load = cluster.fleet("f", 3, 3, "--shape=lean", "--rate=3000", "--incident=none", "--flat-out")
need(load.wait() == 0, "the load failed")
cluster.settle()
kill(cluster.node[0])


def graphs():
    return [name for name in os.listdir(folder) if name.startswith("result-graphs")]


need(graphs(), "no graphs")
with open(f"{folder}/other", "wb", buffering=0) as other, suppress(OSError):
    while not CONTROL:
        other.write(bytes(1 << 20))
cluster.flags += ["--keep-graphs=1s"]
cluster.start(0)
with suppress(TimeoutError):
    until(lambda: not graphs(), 60, "the graphs to expire")
verdict(not graphs(), f"{len(graphs())} files of expired graphs are left")
