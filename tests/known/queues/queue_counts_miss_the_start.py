"""`queues --range` and `services` leave out the messages of the range's first seconds.

CONTROL=1: the range begins 5 s before the burst, and not 0.2 s.
"""

import json
import time

from tests.live.support.bridged import CONTROL, Cluster, Load, broker, span, verdict

cluster, redis = Cluster(), broker()
cluster.app(10, "web-1", "web", ["--name-routes"])
cluster.worker(20, "worker-1", "worker", "mail", 4)
orders = Load("10.9.0.10", "/orders", 1, {"put": ["mail", [{}]]})
time.sleep(185)
time.sleep(4 - time.time() % 4 + 0.7)
begin = time.time() // 0.5 * 0.5 - (5 if CONTROL else 0)
burst = Load("10.9.0.10", "/import", 0, {"put": ["mail", [{}] * 10]})
for _ in range(20):
    burst.one()
    time.sleep(0.05)
time.sleep(begin + 81 - time.time())
cluster.await_final()
end = begin + 80
jobs = [json.loads(line) for line in open("jobs.jsonl")]
made, begun = (sum(begin <= job[field] < end for job in jobs) for field in ("made", "began"))
print(
    cluster.cli("queues", "--range", span(begin, end)).stdout,
    cluster.cli("services", "--range", span(begin, end)).stdout,
)
row = cluster.row("queues", range=span(begin, end))
verdict(
    row["made"] < made - 2,
    (
        f"{made} were made and {begun} begun; stitch says {row['made']} and {row['started']}, of"
        f" {row['jobs']} jobs"
    ),
)
