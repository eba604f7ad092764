"""Two entry tiers have incidents. The lesser one's name has a byte that answers show as \\xNN. The
metrics must still have both, and the name as shown must work as a filter.

CONTROL=1: a plain name.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import load, shop, verdict_metrics
from tests.live.support.script import CONTROL, log, need, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001)
shop(cluster, "cafe-1", "cafe" if CONTROL else os.fsdecode(b"caf\xe9"), 8002)
web, cafe = {"sleep": 0.01}, {"sleep": 0.01}
load(8001, "/orders", web, 40, 16), load(8002, "/orders", cafe)
time.sleep(30)
web.update(sleep=0.3, status=500)
time.sleep(12)
before = verdict_metrics(cluster)
need(any("failed_ratio" in name for name in before), "web's failures")
cafe["sleep"] = 0.08
time.sleep(15)
after = verdict_metrics(cluster)
log(before), log(after)
shown = next(name for name in cluster.json(0, "why")["entries"] if name != "web")
asked = cluster.cli("requests", "--entry", shown)
log(asked.returncode, asked.stderr[:200])
holds = any("failed_ratio" in name for name in after) and asked.returncode == 0
series = f"{len(before) - 1} verdict series, then {len(after) - 1}"
verdict(holds, f"{series}; --entry {shown} exits {asked.returncode}")
