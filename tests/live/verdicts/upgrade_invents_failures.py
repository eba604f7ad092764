"""A server fails a steady tenth of its requests. That a collector begins to see so is no incident.

CONTROL=1: the first collector reads statuses too.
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


def collect(*flags):
    place = f"--cluster={cluster.addrs}", "--host=web-1", f"--spool={DIR}/spool"
    return spawn([STITCH, "collect", *place, *flags, "--tier=web", f"--pid={server.pid}"], "web-1")


collector = collect() if CONTROL else collect("--kernel-only")
Load([24000], ["/orders", "/users/alice"], 100, 1000, threads=8)
time.sleep(40)
stop([collector])
collect()
false = []
for _ in range(5):
    time.sleep(15)
    why = cluster.json(0, "why")
    false += [why["verdict"]] if why["failures"] else []
verdict(not false, f"`why` said {len(false)} times that failures rose: {false[:1]}")
