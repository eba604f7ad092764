"""While a host is late, steady requests from its address are hidden. Their tier is not down.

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
Load([8002], ["/direct"], 50, 90)
time.sleep(25)
edge.send_signal(signal.SIGSTOP)
time.sleep(35)
answers = [cluster.json(0, question) for question in ("why", "why?entry=app")]
edge.send_signal(signal.SIGCONT)
stopped = [answer["verdict"] for answer in answers if answer["state"] == "stopped"]
verdict(not stopped, f"`why` says: {stopped or [answer['verdict'] for answer in answers]}")
