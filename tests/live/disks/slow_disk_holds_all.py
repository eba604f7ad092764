"""One disk of four answers only every 4 s. The other stitchers should take its work.

CONTROL=1: it does not answer at all.
"""

import os
import threading
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, LAB, log, spawn, until, verdict
from tests.live.support.upkeep import disk, frozen, status_of


class WithDefaults(Cluster):
    def start(self, i):
        self.flags = []
        super().start(i)


def watch():
    while time.monotonic() < end - 3:
        time.sleep(3)
        lags.append(round(cluster.seal_lag(until(lambda: status_of(cluster), 20, "a status"))))


disk("node1", "2G")
os.rmdir("node1/lost+found")
cluster = WithDefaults(4)
load = "--hosts=9", "--seconds=100", "--rate=3000", "--shape=real", "--threads=1", "--seed=97"
spawn([LAB, "fleet", "--prefix=a-", f"--cluster={cluster.addrs}", *load], "fleet")
time.sleep(6)
lags, end = [], time.monotonic() + 60
threading.Thread(target=watch, daemon=True).start()
while time.monotonic() < end:
    with frozen("node1"):
        time.sleep(60 if CONTROL else 4)
log("lags", lags)
worst = max(lags[6:])
verdict(worst < 10, f"from 20 s into the fault, final results were up to {worst} s old")
