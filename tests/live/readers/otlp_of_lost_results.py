"""A one-off `otlp` must exit with 1 if results of its range went with two disks.

CONTROL=1: one disk is lost, and it must exit with 0.
"""

import shutil
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Receiver
from tests.live.support.script import CONTROL, LAB, run, until, verdict


def size(node):
    return sum(file.stat().st_size for file in Path(cluster.data(node)).glob("result-graphs*"))


flags = "--hosts=3", "--seconds=5", "--rate=30000", "--start=1767225600", "--output=recordings"
run(LAB, "fleet", *flags).check_returncode()
cluster = Cluster()
cluster.cli("replay", "--speed=max", "recordings").check_returncode()
cluster.settle()
lost = sorted(range(3), key=size, reverse=True)[: 1 if CONTROL else 2]
for i in lost:
    cluster.node[i].kill()
for i in lost:
    cluster.node[i].wait()
    shutil.rmtree(cluster.data(i))
    cluster.start(i)
until(lambda: cluster.ready(3), 60, "the cluster")
until(lambda: CONTROL or cluster.json(0, "status")["results_lost"], 60, "the loss to be known")
done = cluster.cli("otlp", "--range=1767225600..1767225605", "--endpoint", Receiver().url)
verdict(done.returncode == int(not CONTROL), f"exit code {done.returncode}: {done.stderr.strip()}")
