"""Two entry tiers serve GET /pay.

One collector sends that name, and one of 0.3.0 only its id. `windows` and `heatmap` must
count both,
by the name or by the id.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import log, need, released, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
cluster.program = released("981d946c")
web(cluster, "api-1", "api", 8002)
made = len(Load([8001, 8002], ["/pay"], 80, 4).wait())
time.sleep(3)
need(len(cluster.lines(0, "requests")) == made, "not every request was traced")
wrong = []
for asked in ["GET%20/pay", cluster.lines(0, "requests?entry=api")[0]["endpoint"]]:
    listed = len(cluster.lines(0, "requests?endpoint=" + asked))
    counts = (
        sum(answer["requests"] for answer in cluster.lines(0, "windows?endpoint=" + asked)),
        cluster.json(0, "heatmap?endpoint=" + asked)["requests"],
    )
    log(asked, "requests", listed, "windows and heatmap", counts)
    wrong += [n for n in counts if n != listed]
verdict(not wrong, f"counts that differ from the list's: {wrong}, of {made} requests")
