"""A lone stitcher's clock is an hour fast when a collector starts, and is corrected 5 s later.

The cluster's time must follow the correction, or `status` must say `clock_disputed`.

CONTROL=1: the clock is right.
"""

import os
import statistics
import time
from pathlib import Path
from unittest.mock import patch

from lab.rig.clocks import follow_clock, set_clock
from tests.live.support.chain import SECOND, Chain, made_by_client
from tests.live.support.script import CONTROL, log, need, verdict

CLOCK = Path("clock").resolve()
set_clock(CLOCK, 0 if CONTROL else 3600)
with patch.dict(os.environ, follow_clock(CLOCK, at_once=False)):
    cluster = Chain(1, etcds=0)
cluster.trace(["web-1"], ["--ring-size=256K"])
cluster.client(5, ["web-1"], 10, seed=1).wait()
set_clock(CLOCK, 0)
time.sleep(70)
began = time.time_ns()
cluster.client(5, ["web-1"], 10, seed=2).wait()
time.sleep(3)
made = {each["trace"]: each["start"] for each in made_by_client() if each["start"] > began}
rows = [row for row in cluster.lines(0, "requests?range=0..") if row["trace_id"] in made]
need(len(rows) == len(made), "requests are not listed")
off = statistics.median(row["start_ns"] - made[row["trace_id"]] for row in rows) / SECOND
disputed = cluster.json(0, "status")["clock_disputed"]
log(cluster.cli("status").stdout)
found = cluster.get(0, f"requests?range={began // 10**6}..{time.time_ns() // 10**6}")
log("asked by their true time:", found)
verdict(
    abs(off) < 1 or disputed,
    f"70 s after the correction requests are dated {off:+.0f} s off; clock_disputed is {disputed}",
)
