"""A stitcher of 0.5.0 has a --disk that holds three hours of this load, by thinning. After 77
minutes it is upgraded, and gets 26 more. All of that must still be there.

CONTROL=1: it is only restarted, and is of this release from the start. CONTROL=old: of 0.5.0.
"""

import os
import signal

from tests.live.support.past import PART, Past
from tests.live.support.cluster import Cluster
from tests.live.support.script import STITCH, kill, need, released, verdict
from tests.live.support.upkeep import restart

OLD = released("1cf31ec2")
first, then = {"1": (STITCH, STITCH), "old": (OLD, OLD)}.get(os.getenv("CONTROL"), (OLD, STITCH))
cluster = Cluster(1, etcds=0, disk="16M", program=first)
past = Past(cluster, old_format=True)
past.add(9)
need(past.kept() == past.parts * PART, "it deletes before the upgrade")
kill(cluster.node[0], signal.SIGTERM)
cluster.program = then
restart(cluster)
past.add(3)
kept, made = past.kept(), past.parts * PART
verdict(kept == made, f"{kept} s of {made} s of history are kept")
