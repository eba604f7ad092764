"""A stitcher is not scraped for longer than --thin-after. Its counters must count a request once.

It takes about six minutes. CONTROL=1: nothing is thinned.
"""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, need, until, verdict

STEP = 32 * 10**9


def counted():
    rows = cluster.get(0, "/metrics").body.splitlines()
    name = "stitch_request_duration_seconds_count"
    return round(sum(float(row.split()[-1]) for row in rows if row.startswith(name)))


def stored():
    return cluster.json(0, "status")["stored_before_ns"] or 0


def is_thinned():
    note = cluster.get(0, f"services?range={mark // 10**6}..").note or ""
    time.sleep(1)
    return "summed in steps" in note


flags = [] if CONTROL else ["--keep-graphs=10s", "--thin-after=10s"]
cluster = Cluster(1, etcds=0, flags=flags)
fleet = cluster.fleet("f", 3, 580, "--rate=500", "--shape=lean", "--incident=none")
until(stored, 30, "results")
time.sleep(20)
until(lambda: 0.7 < stored() % STEP / STEP < 0.85, 60, "the end of a step")
before, mark = counted(), stored()
time.sleep(30) if CONTROL else until(is_thinned, 480, "thinning")
kill(fleet)
time.sleep(3)
after, windows = counted(), cluster.lines(0, f"windows?range=0..{stored() // 10**6}")
made = sum(window["requests"] for window in windows)
need(0 < before < made, "nothing was counted")
verdict(after == made, f"the counters have {after} requests, and the windows {made}")
