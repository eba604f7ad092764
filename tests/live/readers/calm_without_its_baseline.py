"""Requests turn ten times slower for good. Then two of three stitchers lose their disks.

`why` must not be calm with no doubt. CONTROL=1: they only restart.
"""

import shutil
import signal
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, kill, until, verdict, write


def stored(i):
    return sum(file.stat().st_size for file in Path(cluster.data(i)).glob("result-*"))


cluster = Cluster(3)
write("set-8001", '{"*": {"sleep": 0.02}}')
web(cluster, "web-1", "web", 8001)
Load([8001], ["/pay"], 30, 300, threads=16)
time.sleep(25)
write("set-8001", '{"*": {"sleep": 0.2}}')
time.sleep(20)
survivor, *victims = sorted(range(3), key=stored)
for i in victims:
    kill(cluster.node[i], signal.SIGTERM)
for i in victims:
    if not CONTROL:
        shutil.rmtree(cluster.data(i))
    cluster.start(i)
time.sleep(90)
why = until(lambda: cluster.json(survivor, "why"), 20, "a verdict")
verdict(why["state"] != "calm" or why["doubts"], f"`why` says: {why['verdict']}; {why['note']}")
