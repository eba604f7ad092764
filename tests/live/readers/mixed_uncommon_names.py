"""Of two hosts, only one has --name-routes. An uncommon name must find all its requests.

CONTROL=1 has a common word.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, verdict

path = "/pay" if CONTROL else "/kestrel/quote"
cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001, flags=["--name-routes"])
web(cluster, "web-2", "web", 8002)
time.sleep(2)
made = len(Load([8001, 8002], [path], 60, 4).wait())
time.sleep(3)
listed = len(cluster.lines(0, f"requests?endpoint=GET%20{path}"))
verdict(listed == made, f"{listed} of {made} requests are listed")
