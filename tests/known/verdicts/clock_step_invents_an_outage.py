"""The stitchers' clock is stepped forward by 30 s, under steady traffic. That is no incident.

CONTROL=1: no step. NODES=1: a lone stitcher, whose step collectors take a minute later.
"""

import os
import time
from pathlib import Path
from unittest.mock import patch

from lab.rig.clocks import follow_clock, set_clock
from tests.live.support.chain import SECOND, Chain, made_by_client
from tests.live.support.script import CONTROL, need, stop, verdict

NODES, CLOCK = int(os.environ.get("NODES", 3)), Path("clock").resolve()
set_clock(CLOCK, 0)
with patch.dict(os.environ, follow_clock(CLOCK, at_once=False)):
    cluster = Chain(NODES, etcds=int(NODES > 1))
cluster.trace(["web-1"], ["--ring-size=256K"])
client = cluster.client(50 if NODES > 1 else 90, ["web-1"], 10)
time.sleep(20 if NODES > 1 else 5)
set_clock(CLOCK, 0 if CONTROL else 30)
client.wait()
time.sleep(1)
incidents, why = cluster.lines(0, "incidents"), cluster.json(0, "why")
stop(list(cluster.collectors.values()))
ends = sorted(each["end"] for each in made_by_client())
pause = max(later - earlier for earlier, later in zip(ends, ends[1:])) / SECOND
need(pause < 2 and incidents is not None, "the client did pause")
outages = [each["verdict"] for each in incidents if each["state"] == "stopped"]
verdict(
    not outages and why["state"] != "stopped",
    f"replies were at most {pause:.1f} s apart; `why` says {why['state']}; outages: {outages}",
)
