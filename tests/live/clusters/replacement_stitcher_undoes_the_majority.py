"""A site is shut down cleanly, and one machine of three does not come back.

Its replacement starts with an empty folder at a new address, a moment before the two survivors.
etcd has lost nothing. Three stitchers of four run, and two of the three that there were, so the
cluster must go on.

CONTROL=1: the replacement starts after the survivors. MORE=1: a second new one is started later,
as the manual's "Start one more" may be read. GAP=0: all three start together, which is a race.
"""

import os
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, log, until, verdict
from tests.live.support.upkeep import Host, final_age, status_of, within

cluster = Cluster(3)
web = Host(cluster, "web", 8001).collect().load()
time.sleep(3)
cluster.late()
web.rest()
kill(web.collector, signal.SIGTERM)
cluster.settle()
time.sleep(3)
for process in *cluster.node.values(), cluster.etcd[0]:
    kill(process, signal.SIGTERM)
cluster.start_etcd(0)
for group in ((0, 1), (3,))[:: 1 if CONTROL else -1]:
    for i in group:
        cluster.start(i)
    time.sleep(float(os.environ.get("GAP", 4)))
back = time.time_ns()
web.collect().load()
if os.environ.get("MORE"):
    time.sleep(10)
    cluster.start(4)
went_on = within(45, lambda: (status_of(cluster).get("final_before_ns") or 0) > back)
web.rest()
status = until(lambda: status_of(cluster), 20, "a status")
log([line for line in err(cluster.node[0]).splitlines() if "waiting for more" in line])
log([(one["address"], one["live"]) for one in status["nodes"]])
log([(one["state"], one["acknowledged"]) for one in status["hosts"]])
verdict(went_on, f"final results are {final_age(status)} s old")
