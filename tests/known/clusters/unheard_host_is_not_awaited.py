"""A collector is cut off from its start for 10 s. Its requests must be whole."""

import sys
import time

from tests.live.support.world import (
    CONTROL,
    HERE,
    HOSTS,
    TWO_HOSTS,
    World,
    err,
    final_after,
    made_so_far,
    spawn,
    until,
    verdict,
    void,
)

w = World(3, etcds=1)
w.trace(["web-1"])
w.inside("db-1")
w.apps["db-1"] = spawn(
    [*w.inside("db-1"), sys.executable, "-B", HERE + "/world_app.py", "serve", HOSTS["db-1"]],
    "app-db-1",
    w.pids["db-1"],
)
if not CONTROL:
    w.cut_host("db-1")
w.collect("db-1")
until(lambda: "tracing as" in err(w.collectors["db-1"]), 60) or void("no collector")
client = w.client(15, rate=20, hosts=TWO_HOSTS)
time.sleep(10)
w.heal("db-1")
final_after(w, client)
verdict(
    (n := sum(len(r["hops"]) == 2 for r in w.lines(0, "requests"))) == made_so_far(),
    f"{made_so_far()} whole requests",
    f"{n}, and {w.json(0, 'audit')['unmatched']['late']} late events",
)
