"""--disk is lowered from 32M to 16M, where thinning fits three hours of this load. There are 68
minutes of it, and all must be kept.

CONTROL=1: it is 16M from the start, and the stitcher is only restarted.
"""

import signal
import time

from tests.live.support.past import PART, Past
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, log, need, verdict
from tests.live.support.upkeep import restart

cluster = Cluster(1, etcds=0, disk="16M" if CONTROL else "32M")
past = Past(cluster)
past.add(7)
need(past.kept() == past.parts * PART, "it deletes before the change")
kill(cluster.node[0], signal.SIGTERM)
cluster.flags[1] = "--disk=16M"
restart(cluster)
time.sleep(20)
past.add(1)
log(cluster.cli("status").stdout)
kept, made = past.kept(), past.parts * PART
verdict(kept == made, f"{kept} s of {made} s of history are kept")
