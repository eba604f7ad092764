"""StitchLatencyRose fires, and must go on while the only collector is cut off for 18 s.

CONTROL=1: for 4 s.
"""

import time

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.readers import Load, Prometheus, web
from tests.live.support.script import CONTROL, run, until, verdict, write

CUT = f"""table inet cut {{ chain out {{ type filter hook output priority 0;
  tcp dport {RPC_PORT} drop
}}
}}"""


def firing():
    names = [alert["labels"]["alertname"] for alert in prometheus.alerts("firing")]
    return "StitchLatencyRose" in names


cluster = Cluster(1, etcds=0)
prometheus = Prometheus(1)
write("set-8001", '{"*": {"sleep": 0.02}}')
web(cluster, "web-1", "web", 8001)
Load([8001], ["/pay"], 30, 400, threads=16)
time.sleep(15)
write("set-8001", '{"*": {"sleep": 0.2}}')
until(firing, 200, "the alert")
run("nft", "-f", write("cut.nft", CUT)).check_returncode()
silent = 0
for second in range(45):
    if second == (4 if CONTROL else 18):
        run("nft", "delete", "table", "inet", "cut").check_returncode()
    time.sleep(1)
    silent += not firing()
verdict(not silent, f"the alert was silent in {silent} of 45 looks")
