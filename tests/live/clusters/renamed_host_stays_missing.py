"""A collector is killed, and starts again on its spool under another name.

The period that `audit` lists as missing must end at that start.

CONTROL=1: it keeps its name.
"""

import time

from tests.live.support.chain import SECOND, Chain, span
from tests.live.support.script import CONTROL, err, kill, log, need, until, verdict

cluster = Chain(3, etcds=1)
cluster.trace(["web-1"], ["--ring-size=256K"])
client = cluster.client(90, ["web-1"], 10)
time.sleep(4)
kill(cluster.collectors["web-1"])
cluster.attach("web-1", "--ring-size=256K", name="web-1" if CONTROL else "shop-1")
until(lambda: err(cluster.collectors["web-1"]).count("tracing as") == 2, 60, "the collector")
back = time.time_ns()
time.sleep(20)
missing = cluster.json(0, "audit")["missing"]
need(len(missing) == 1, f"the crash is not listed once: {missing}")
windows = cluster.lines(0, f"windows?range={span(back + SECOND, back + 18 * SECOND)}")
without = sum(bool(window.get("sealed_without")) for window in windows)
log(*(row for row in cluster.cli("status").stdout.splitlines() if "missing" in row))
verdict(
    missing[0]["to_ns"] is not None and not without,
    f"missing is {missing}; {without} of {len(windows)} windows after the restart lack a host",
)
