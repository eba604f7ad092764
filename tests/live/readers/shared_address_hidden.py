"""While a host is late, requests from its address must be shown, as of unknown origin.

CONTROL=1: no traced host calls that server.
"""

import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "app-1", "app", 8002)
edge = web(cluster, "edge-1", "edge", 8001, *[] if CONTROL else [8002])
Load([8001], ["/pay"], 20, 3).wait()
time.sleep(3)
edge.send_signal(signal.SIGSTOP)
made = len(Load([8002], ["/direct"], 20, 3).wait())
time.sleep(6)
origin = "outside" if CONTROL else globals().get("ORIGIN", "unknown")
shown = len(cluster.lines(0, "requests?range=10s&entry=app&origin=" + origin) or [])
edge.send_signal(signal.SIGCONT)
verdict(shown >= made, f"{shown} of {made} requests are shown 6 s later")
