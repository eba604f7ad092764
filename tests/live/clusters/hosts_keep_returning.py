"""Two groups of hosts take turns to stand still for 3.4 s. The seal may wait 4 s longer than that.

CONTROL=1: none stands still.
"""

import itertools
import signal
import threading
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, verdict

STALL, HOLD, USUAL = 3.4, 4, 2

cluster = Cluster(3)
fleets = [cluster.fleet(name, 3, 300, "--rate=500", "--shape=lean") for name in "fg"]
time.sleep(5)


def take_turns():
    for fleet in itertools.cycle(fleets):
        kill(fleet, signal.SIGSTOP)
        time.sleep(STALL)
        kill(fleet, signal.SIGCONT)
        time.sleep(0.4)


if not CONTROL:
    threading.Thread(target=take_turns, daemon=True).start()
worst = 0
for _ in range(160):
    time.sleep(0.25)
    worst = max(worst, cluster.seal_lag(cluster.json(0, "status")))
verdict(worst < STALL + HOLD + USUAL, f"final results were up to {worst:.1f} s old")
