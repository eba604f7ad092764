"""A host falls behind just before it first calls a service. Its callees must not be requests.

CONTROL=1: it has called that service before.
"""

import signal
import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import APP, Load, web
from tests.live.support.script import CONTROL, listening, need, until, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "app-1", "app", 8002)
server = sys.executable, APP
edge = cluster.collect("edge-1", "sh", "-c", '"$@" 8003 & "$@" 8001 8002', "sh", *server)
until(lambda: listening(8001) and listening(8003), 40, "the edge")
Load([8001 if CONTROL else 8003], ["/pay"], 20, 3).wait()
time.sleep(3)
edge.send_signal(signal.SIGSTOP)
time.sleep(1)
made = len(Load([8001], ["/pay"], 20, 3).wait())
time.sleep(5)
listed = cluster.lines(0, "requests?range=9s")
edge.send_signal(signal.SIGCONT)
need(made and listed is not None, "no requests, or no answer")
shown = [each for each in listed if each["hops"][0]["tier"] == "app"]
verdict(not shown, f"{len(shown)} of {made} callees are shown as requests")
