"""A collector stands still until its ring is full. The application is never disturbed.

CONTROL=1: the ring is large enough.
"""

import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, verdict
from tests.live.support.tiers import SECOND, collect, now, roots, serve, span, visit

GATE, BACK = ["10.9.0.1:8000"], ["10.9.0.2:9000"]

cluster = Cluster(1, etcds=0)
collect(cluster, "back", serve("back", BACK))
ring = f"--ring-size={'16M' if CONTROL else '256K'}"
gate = collect(cluster, "gate", serve("gate", GATE, BACK), ring)
visit(GATE * 8, 0.002)
time.sleep(5)
kill(gate, signal.SIGSTOP)
time.sleep(20)
end = now()
kill(gate, signal.SIGCONT)
listed = roots(cluster, end - 4 * SECOND, end)
need(CONTROL or cluster.json(0, "audit")["lost"]["ring_full"], "the ring did not fill")
why = cluster.json(0, f"why?range={span(end - 4 * SECOND, end)}")
verdict(
    not why["hung"] and not listed["back"] and (CONTROL or why["lost_events"] > 0),
    f"hung: {why['hung']}; {why['lost_events']} events lost; requests: {dict(listed)}",
)
