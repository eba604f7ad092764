"""Wrong passwords give the metric for which `StitchRequestsFail` says "100% of requests for GET
/login now fail".

CONTROL=1: the logins succeed.
"""

import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
Load("10.9.0.10", "/cart", 20)
login = Load("10.9.0.10", "/login", 5)
time.sleep(30)
login.plan = {"status": 200 if CONTROL else 401}
time.sleep(20)
metrics = cluster.scrape()
failed = sum(
    value for name, value in metrics.items() if name.startswith("stitch_requests_failed_total")
)
ratio = [value for name, value in metrics.items() if name.startswith("stitch_verdict_failed_ratio")]
log(cluster.row("why")["verdict"])
need(failed == 0, "some requests did fail")
verdict(ratio, f"no request failed, and stitch_verdict_failed_ratio is {ratio}")
