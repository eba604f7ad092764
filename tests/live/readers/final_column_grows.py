"""The heat map marks its newest column `final` while only a part of its time has passed.

The column then gains requests.

CONTROL=1: columns of one window.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 40, "--shape=lean", "--rate=3000", "--incident=none")
time.sleep(12)
seen = {}
changed = {}
for _ in range(40):
    heatmap = cluster.json(0, "heatmap?range=10s&columns=" + ("240" if CONTROL else "3"))
    for column in heatmap["columns"][1:]:  # The first is cut by the range's moving start.
        key = heatmap["step_ns"], column["start_ns"]
        if seen.get(key, column) != column:
            changed[key] = seen[key]["requests"], column["requests"]
        if column["final"]:
            seen.setdefault(key, column)
    time.sleep(0.5)
need(seen, "no final column")
log("requests when first called final, and later:", list(changed.values()))
verdict(not changed, f"{len(changed)} of {len(seen)} final columns changed")
