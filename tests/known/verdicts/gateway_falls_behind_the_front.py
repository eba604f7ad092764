"""A service calls another through the gateway, and a metrics exporter is scraped. The exporter
becomes the front, so users' failures page nobody, and the gateway's death is no incident.

CONTROL=1: the service calls the other directly.
"""

import time

from tests.live.support.bridged import CONTROL, Cluster, Load, log, need, verdict

cluster = Cluster()
gateway = cluster.app(10, "gateway-1", "gateway")
cluster.app(20, "shop-1", "shop")
cluster.app(21, "stock-1", "stock")
cluster.app(30, "exporter-1", "exporter")
stock = ["10.9.0.21", "/stock", {"sleep": 0.005}]
inner = stock if CONTROL else ["10.9.0.10", "/stock", {"calls": [stock]}]
products = {"calls": [["10.9.0.20", "/products", {"sleep": 0.005}]]}
Load("10.9.0.10", "/products", 16, products)
Load("10.9.0.10", "/orders", 4, {"calls": [["10.9.0.20", "/orders", {"calls": [inner]}]]})
Load("10.9.0.30", "/metrics", 0.2)
time.sleep(40)
products["calls"][0][2]["status"] = 500
time.sleep(15)
why, metrics = cluster.row("why"), cluster.scrape()
log("front:", why.get("front"), "|", why["verdict"])
log(
    {
        name: value
        for name, value in metrics.items()
        if "behind_front" in name or "failed_ratio" in name
    }
)
log("profile:", cluster.cli("profile").stderr.strip())
behind = metrics.get('stitch_entry_behind_front{entry="gateway"}')
need(behind is not None, "no front")
del products["calls"][0][2]["status"]
time.sleep(20)
gateway.terminate()
cluster.collect(10, "gateway-1", "gateway", "sleep", "1000") if gateway.wait() is not None else None
time.sleep(25)
why, metrics = cluster.row("why"), cluster.scrape()
stopped = [name for name in metrics if name.startswith("stitch_verdict_stopped")]
log(
    "with the gateway dead:",
    why["state"],
    why.get("front"),
    why["verdict"],
    "| note:",
    why["note"],
    stopped,
)
verdict(
    behind == 1,
    f"stitch_entry_behind_front of the gateway is {behind}; a stop is told for {stopped}",
)
