"""A server fails a steady tenth of its requests. Upgrading its collector from 0.1.0 is no incident.

CONTROL=1: the first collector is of this release too.
"""

import json
import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import (
    CONTROL,
    DIR,
    ROOT,
    STITCH,
    listening,
    released,
    spawn,
    stop,
    until,
    verdict,
    write,
)

cluster = Cluster(1, etcds=0)
write("set-24000", json.dumps({"*": {"fail": 0.1, "sleep": 0.02}}))
server = spawn([sys.executable, ROOT / "tests/live/support/app.py", 24000], "server")
until(lambda: listening(24000), 20, "the server")


def collect(program):
    place = f"--cluster={cluster.addrs}", "--host=web-1", f"--spool={DIR}/spool"
    return spawn([program, "collect", *place, "--tier=web", f"--pid={server.pid}"], "web-1")


collector = collect(STITCH if CONTROL else released("f5fd572"))
Load([24000], ["/orders", "/users/alice"], 100, 1000, threads=8)
time.sleep(40)
stop([collector])
collect(STITCH)
false = []
for _ in range(5):
    time.sleep(15)
    why = cluster.json(0, "why")
    false += [why["verdict"]] if why["failures"] else []
verdict(not false, f"`why` said {len(false)} times that failures rose: {false[:1]}")
