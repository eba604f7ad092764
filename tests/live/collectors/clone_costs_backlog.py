"""A host of another name starts on a copy of the spool, while the original is cut off.

CONTROL=1: it starts on an empty spool.
"""

import shutil
import signal
import time

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, verdict

PLACE = ["10.9.0.1:8000"]

cluster = Cluster(1, etcds=0)
server = tiers.serve("original", PLACE)
original = tiers.collect(cluster, "original", server, group=tiers.CUT_OFF)
tiers.visit(PLACE, 0.01)
time.sleep(4)
if not CONTROL:
    shutil.copytree("spool-original", "spool-clone")
tiers.cut_off()
tiers.collect(cluster, "clone", tiers.serve("clone", ["10.9.0.2:8000"]))
time.sleep(8)
kill(original, signal.SIGTERM)
tiers.collect(cluster, "original", server, log="again", group=tiers.CUT_OFF)
tiers.heal()
tiers.await_final(cluster, tiers.now() + 5 * tiers.SECOND)
audit = cluster.json(0, "audit")
late, damaged = audit["unmatched"]["late"], audit["lost"]["spool_damaged"]
verdict(late + damaged == 0, f"{late} events are late, and {damaged} count as damaged")
