"""A bare `why` explains a backlog that is over, while users' requests are five times slower than
usual.

CONTROL=1 leaves out the backlog.
"""

import time
from pathlib import Path

from tests.live.support.bridged import CONTROL, Cluster, Load, broker, log, until, verdict

cluster, redis = Cluster(), broker()
cluster.app(10, "web-1", "web", ["--name-routes"])
cluster.worker(20, "worker-1", "worker", "mail")
search = Load("10.9.0.10", "/search", 15, {"sleep": 0.05})
Load("10.9.0.10", "/orders", 3, {"put": ["mail", [{}]]})
time.sleep(30)
if not CONTROL:
    Path("stop-worker-1").touch()
time.sleep(45)
Path("stop-worker-1").unlink(missing_ok=True)
until(lambda: redis.llen("mail") == 0, 30, "end of the backlog")
time.sleep(5)
search.plan = {"sleep": 0.25}
time.sleep(15)
answers = []
for _ in range(5):
    answers.append(cluster.row("why"))
    log(answers[-1]["state"], "|", answers[-1]["verdict"], "|", answers[-1].get("of_requests"))
    time.sleep(3)
print(cluster.cli("why").stdout)
over = [why for why in answers if why["state"] == "backlog" and why["backlogs"][0]["ended_ns"]]
hidden = [why for why in over if why["of_requests"]["state"] == "rise" and not why["ended_ns"]]
verdict(
    len(hidden) > 2, f"{len(hidden)} of 5 verdicts put an ended backlog before a rise that goes on"
)
