"""One stitcher of three is cut off from the others and etcd, and Prometheus still scrapes it.

The cluster goes on sealing. The shipped rules fire StitchEtcdFails (critical) and StitchHostLags
for every host.
"""

import time

from tests.live.support.cluster import Cluster, cut
from tests.live.support.readers import Prometheus
from tests.live.support.script import CONTROL, kill, log, need, verdict

cluster = Cluster(3, memory="256M")
cluster.fleet("f", 6, 400, "--shape=lean", "--rate=500", "--incident=none")
prometheus = Prometheus(3, "15s", "10s")
time.sleep(3)
if CONTROL:
    kill(cluster.node[0])
else:
    cut(0)
time.sleep(15)
end = time.time() + 115
lags = []
while time.time() < end and not any(
    alert["labels"]["alertname"] == "StitchHostLags" for alert in prometheus.alerts("firing")
):
    status = cluster.json(1, "status")
    lags.append(cluster.seal_lag(status))
    need(status["meta_store_writable"], "etcd really fails")
    time.sleep(2)
need(max(lags) < 20, "the seal really lags")
firing = prometheus.alerts("firing")
for alert in firing:
    log(alert["labels"]["alertname"], alert["labels"]["severity"], alert["annotations"]["summary"])
false = [
    alert
    for alert in firing
    if alert["labels"]["alertname"] in ("StitchEtcdFails", "StitchHostLags")
]
verdict(
    not false,
    f"{len(false)} false alerts fire, while final results were at most {max(lags):.1f} s old",
)
