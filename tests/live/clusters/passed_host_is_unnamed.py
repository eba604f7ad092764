"""A window that lacks a silent host must name it, also just before it is stored."""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import kill, need, until, verdict

cluster = Cluster(flags=["--wait-for-hosts=15s"])
cluster.fleet("a", 6, 60, "--rate=20000")
doomed = cluster.fleet("b", 3, 60, "--rate=1000", "--network=1")
time.sleep(6)
until(lambda: len(cluster.json(0, "status")["hosts"]) == 9, 30, "the hosts")
kill(doomed)
begin, deadline = int(time.time()) + 2, time.monotonic() + 50
rows, unnamed = [], 0
while time.monotonic() < deadline and not (rows and all(row["stored"] for row in rows)):
    rows = cluster.lines(0, f"windows?range={begin}..{begin + 12}") or []
    unnamed += sum(not row["waiting_for"] and not row["sealed_without"] for row in rows)
need(rows and all(row["stored"] for row in rows), "the hosts were not passed")
verdict(not unnamed, f"{unnamed} rows lack three hosts and name none")
