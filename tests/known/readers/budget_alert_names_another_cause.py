"""`StitchBudgetBurns` for one endpoint gives the cause of another endpoint's failures. Needs
`prometheus`.

CONTROL=1: only /cart fails.
"""

import json
import random
import time
from pathlib import Path

from lab.rig.programs import ROOT
from tests.live.support.bridged import CONTROL, Cluster, Load, get, log, need, spawn, until, verdict

cluster = Cluster()
cluster.app(10, "web-1", "web")
cluster.app(20, "pay-1", "payments")
scrape = {"job_name": "stitch", "static_configs": [{"targets": ["127.0.0.1:7500"]}]}
times = {"scrape_interval": "5s", "evaluation_interval": "5s"}
Path("p.yml").write_text(
    json.dumps(
        {
            "global": times,
            "rule_files": [str(ROOT / "packaging/alerts.yml")],
            "scrape_configs": [scrape],
        }
    )
)
spawn(
    [
        ROOT / "build/test-tools/usr/bin/prometheus",
        "--config.file=p.yml",
        "--storage.tsdb.path=tsdb",
        "--web.listen-address=127.0.0.1:9090",
    ],
    "prometheus",
)
cart = Load("10.9.0.10", "/cart", 10)
orders = Load("10.9.0.10", "/orders", 20, {"calls": [["10.9.0.20", "/payments", {}]]})
time.sleep(20)
cart.plan = lambda: {"status": 500 if random.random() < 0.3 else 200}  # It calls nobody.
time.sleep(25)
if not CONTROL:
    orders.plan = {"calls": [["10.9.0.20", "/payments", {"status": 503}]]}


def firing():
    alerts = json.loads(get(9090, "/api/v1/alerts")[1])["data"]["alerts"]
    wanted = {"alertname": "StitchBudgetBurns", "endpoint": "GET /cart", "objective": "success"}
    return [
        one
        for one in alerts
        if wanted.items() <= one["labels"].items() and one["state"] == "firing"
    ]


until(firing, 200, "alert")
texts = []
for _ in range(4):
    texts += [one["annotations"]["summary"] for one in firing()]
    log(
        texts[-1:],
        {name: value for name, value in cluster.scrape().items() if "failed_ratio" in name},
    )
    time.sleep(5)
log(cluster.row("why")["verdict"])
need(any("the cause:" in text for text in texts), "the alert named no cause")
verdict(any("payments" in text for text in texts), texts[-1])
