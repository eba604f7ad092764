"""All requests of four clients go from 10 ms to 25 s, and stay so. `why` must not be calm again.

CONTROL=1: they take 100 s, so none finishes while it is asked.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, beside, shop, verdict_metrics
from tests.live.support.script import CONTROL, log, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001)
plan = {"sleep": 0.01}


def work():
    client = Client(8001)
    while True:
        client.get("/orders", dict(plan), timeout=200)
        time.sleep(0.19)


for _ in range(4):
    beside(work)
    time.sleep(0.05)
time.sleep(35)
plan["sleep"], began, calm, asked = 100 if CONTROL else 25, time.time(), [], 0
time.sleep(8)
while time.time() < began + 60:
    why, age = cluster.json(0, "why"), round(time.time() - began)
    asked += 1
    log(
        age,
        why["state"],
        why["verdict"][:90],
        "| note:",
        (why["note"] or "")[:60],
        "|",
        len(verdict_metrics(cluster)) - 1,
        "series",
    )
    calm += [age] * (why["state"] == "calm")
    time.sleep(2)
verdict(
    not calm, f"{len(calm)} of {asked} verdicts were calm, {calm} s into a stall of every request"
)
