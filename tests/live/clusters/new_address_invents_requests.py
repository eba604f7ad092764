"""A silent host calls from a new address in a traced network. Its calls are no requests from
outside.
"""

import sys
import time

from tests.live.support.world import (
    CONTROL,
    HERE,
    HOSTS,
    out,
    run,
    spawn,
    under_load,
    until,
    verdict,
    void,
)

w, client = under_load(8, flags=["--wait-for-hosts=5s"])
client.wait()
if not CONTROL:
    w.cut_host("web-1")
address = HOSTS["web-2"] = "10.77.1.77"
run(*w.inside("web-1"), "ip", "addr", "add", address + "/32", "dev", "eth0")
server = spawn(
    [*w.inside("web-1"), sys.executable, "-B", HERE + "/world_app.py", "serve", address],
    "new",
    w.pids["web-1"],
)
until(lambda: out(server), 20)
w.client(14, seed=2, rate=20, hosts=["web-2", "db-1"]).wait()
w.heal("web-1")
w.final_past(time.time_ns()) or void("nothing became final")
verdict(
    not (n := sum(r["hops"][0]["tier"] == "db" for r in w.lines(0, "requests"))),
    "no call to the database as a request from outside",
    n,
)
