"""A gateway's collector is cut off with a full spool, and is restarted while no request comes.

Its callees must not count as requests. CONTROL=1: it is not restarted.
"""

import time

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, stop, until, verdict

GATE, BACK = ["10.9.0.1:8000"], ["10.9.0.2:9000"]


def collect(log):
    return tiers.collect(cluster, "gate", server, "--spool-size=32K", log=log, group=tiers.CUT_OFF)


cluster = Cluster(1, etcds=0)
tiers.collect(cluster, "back", tiers.serve("back", BACK))
server = tiers.serve("gate", GATE, BACK)
gate = collect("first")
client = tiers.visit(GATE, 0.01)
time.sleep(5)
tiers.cut_off()
until(lambda: "the spool is full" in err(gate), 30, "a full spool")
time.sleep(1)
kill(client)
if not CONTROL:
    stop([gate])
    gate.wait()
    collect("second")
time.sleep(1.5)
tiers.visit(GATE, 0.01)
time.sleep(4)
begin = tiers.now()
time.sleep(5)
end = tiers.now()
time.sleep(1)
tiers.heal()
callees = tiers.roots(cluster, begin, end)["back"]
verdict(callees == 0, f"{callees} callees are requests")
