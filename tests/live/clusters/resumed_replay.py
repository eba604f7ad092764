"""A replay is killed, its streams are given up, and it is run again. Callees must not be requests.

It shows only in a run whose kill leaves one host further on than the other.
CONTROL=1: it is run again before they are given up.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, kill, need, spawn, stop, until, verdict
from tests.live.support.servers import get
from tests.live.support.verdicts import run


def back(path):
    time.sleep(0.001)


def front(path):
    for _ in range(4):
        get(24001, path)


def main(case):
    case.service("back-1", 24001, back)
    case.service("front-1", 24000, front)
    case.drive(24000, lambda t: {"/": 200}, calm=8, slow=8)
    stop(case.hosts)
    made = len(case.load.samples)
    cluster = Cluster(1, etcds=0, flags=["--silence-limit=4s"])
    replay = [STITCH, "replay", f"--cluster={cluster.addrs}", "--shift", "--speed=max"]
    first = spawn([*replay, "recordings"], "first")
    until(lambda: cluster.json(0, "status")["acknowledged"], 30, "the first events")
    time.sleep(0.3)
    need(first.poll() is None, "the replay has ended too soon")
    kill(first)
    time.sleep(0 if CONTROL else 7)
    need(spawn([*replay, "recordings"], "second").wait() == 0, "the second replay failed")
    cluster.settle()
    counted = len(cluster.lines(0, "requests"))
    verdict(made * 0.98 < counted <= made, f"{counted} final requests for {made}")


run(main)
