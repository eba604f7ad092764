"""A callee's collector is cut off for over --wait-for-hosts, and the stitchers' clock steps 120 s.

Later requests may lack their callee, but must say so, and not blame `external`.

CONTROL=1: no step.
"""

import os
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from lab.rig.clocks import follow_clock, set_clock
from tests.live.support.chain import Chain, made_by_client
from tests.live.support.script import CONTROL, log, need, stop, verdict

CLOCK = Path("clock").resolve()
set_clock(CLOCK, 0)
with patch.dict(os.environ, follow_clock(CLOCK, at_once=False)):
    cluster = Chain(3, etcds=1, flags=["--wait-for-hosts=4s"])
hosts = ["web-1", "db-1"]
cluster.trace(hosts, ["--ring-size=256K"])
cluster.client(4, hosts, 10, seed=1).wait()
cluster.cut_host("db-1")
cluster.client(8, hosts, 10, seed=2).wait()
set_clock(CLOCK, 0 if CONTROL else 120)
cluster.client(14, hosts, 10, seed=3).wait()
time.sleep(2)
cluster.heal()
time.sleep(10)
stop(list(cluster.collectors.values()))
cluster.settle()
rows = cluster.lines(0, "requests?range=0..")
need(len(rows) == len(made_by_client()), "requests are not listed")
for name, some in ("stored", rows), ("--late", cluster.lines(0, "requests?range=0..&late=true")):
    shapes = (row["certainty"] + " " + ">".join(h["tier"] for h in row["hops"]) for row in some)
    log(name, dict(Counter(shapes)))
split = [row for row in rows if len(row["hops"]) == 1]
unmarked = sum(not row["doubts"] for row in split)
external = sum("external" in row["tiers"] for row in split)
verdict(
    not unmarked and not external,
    f"of {len(split)} final requests that lack their callee, {unmarked} have no doubt "
    f"and {external} blame `external`",
)
