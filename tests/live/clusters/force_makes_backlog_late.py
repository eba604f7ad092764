"""Two of three stitchers die, collectors spool for 10 s, and then both are forced out.

No spooled event may be `late`. It is a race. CONTROL=1: the two are restarted instead.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict

cluster = Cluster(3)
for k in range(12):
    cluster.collect(f"host-{k}", "sh", "-c", "while sleep 0.05; do :; done")
until(lambda: len(cluster.json(0, "status")["hosts"]) == 12, 60, "all collectors")
time.sleep(3)
for i in 1, 2:
    kill(cluster.node[i])
time.sleep(10)
for i in 1, 2:
    if CONTROL:
        cluster.start(i)
    else:
        drain = cluster.cli("drain", "--force", "--wait=20", cluster.addr(i))
        need(drain.returncode == 0, drain.stderr)
time.sleep(5)
late = cluster.late()
verdict(not late, f"{late} spooled events are late")
