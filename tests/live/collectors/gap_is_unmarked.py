"""A gateway's collector is cut off for longer than its spool lasts. What is said of that time?

CONTROL=1: the host is given up meanwhile, and so is named.
"""

import time

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, until, verdict

GATE, BACK = ["10.9.0.1:8000"], ["10.9.0.2:9000"]

cluster = Cluster(1, etcds=0, flags=["--silence-limit=2s"] if CONTROL else [])
tiers.collect(cluster, "back", tiers.serve("back", BACK))
server = tiers.serve("gate", GATE, BACK)
gate = tiers.collect(cluster, "gate", server, "--spool-size=32K", group=tiers.CUT_OFF)
tiers.visit(GATE, 0.01)
time.sleep(5)
tiers.cut_off()
until(lambda: "the spool is full" in err(gate), 30, "a full spool")
time.sleep(4)
begin = tiers.now()
time.sleep(6)
end = tiers.now()
time.sleep(3)
tiers.heal()
callees = tiers.roots(cluster, begin, end)["back"]
windows = cluster.lines(0, f"windows?range={tiers.span(begin, end)}")
marked = sum(bool(window["lost"] or window["sealed_without"]) for window in windows)
verdict(
    callees == 0 and marked == len(windows) > 0,
    f"{callees} callees are requests, and {marked} of {len(windows)} windows are marked",
)
