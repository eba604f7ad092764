"""A collector of 0.5.0 is upgraded before its stitchers, and gets --pool as in the chart.

CONTROL=1 upgrades the stitchers first. The second argument is the folder of 0.5.0's program.
"""

import time

from lab.rig.programs import STITCH
from tests.live.support.operated import CONTROL, OLD, Cluster, Host, log, need, span, verdict

cluster = Cluster(program=OLD)
web = Host(cluster, "web", 8001).collect(program=OLD).load()
time.sleep(3)
begin = time.time()
time.sleep(20)
end = time.time()
need(cluster.is_final_within(30), "nothing becomes final")
ask = f"requests?range={span(begin, end)}"
before = len(cluster.ask(ask)), cluster.note


def upgrade_stitchers():
    for node in cluster.node.values():
        node.stop()
    cluster.program = STITCH
    for i in range(3):
        cluster.start(i)
    cluster.await_ready()


def upgrade_collector():
    web.collector.stop()
    web.collect("--pool=stitch/stitch")
    time.sleep(6)


for step in [upgrade_stitchers, upgrade_collector][:: 1 if CONTROL else -1]:
    step()
need(cluster.is_final_within(60), "nothing becomes final")
after = len(cluster.ask(ask)), cluster.note
why = cluster.ask(f"why?range={span(begin + 10, end)}")[0]
log("why:", why["state"], why["sealed_without"], why["doubts"])
unwatched = [(one["to_ns"] - one["from_ns"]) / 1e9 for one in cluster.audit()["unwatched"]]
verdict(before == after, before, f"{after}, and seconds unwatched: {unwatched}")
