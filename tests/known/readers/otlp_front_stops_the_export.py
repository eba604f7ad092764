"""`otlp --follow --front web,api` sends nothing at all while `api` has had no request.

CONTROL=1: `api` gets one request first.
"""

import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.bridged import (
    CONTROL,
    Cluster,
    Load,
    log,
    receiver,
    spans_in,
    spawn,
    verdict,
)

cluster, bodies = Cluster(), []
receiver(4318, bodies.append)
cluster.app(10, "web-1", "web")
cluster.app(11, "api-1", "api")
if CONTROL:
    Load("10.9.0.11", "/orders", 0).one()
load = Load("10.9.0.10", "/cart", 20)
time.sleep(3)
flags = "--insecure", "--follow", "--front=web,api", "--endpoint=http://127.0.0.1:4318"
exporter = spawn([STITCH, "otlp", "--cluster", cluster.addrs, *flags], "otlp")
time.sleep(30)
spans = sum(1 for body in bodies for _ in spans_in(body))
log(
    "it still runs:",
    exporter.poll() is None,
    "| its log:",
    Path("otlp.log").read_text().splitlines()[-1:],
)
verdict(spans == 0, f"web has served {len(load.done)} requests, and {spans} spans were sent")
