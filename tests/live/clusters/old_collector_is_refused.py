"""Stitchers of 0.2.0 are upgraded under load. Their collector is refused, and its successor
delivers its spool. No request may be lost.

FROM=f5fd572: the same from 0.1.0.
"""

import os
import signal
import sys

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import (
    DIR,
    ROOT,
    STITCH,
    err,
    kill,
    listening,
    released,
    spawn,
    stop,
    until,
    verdict,
)

OLD = released(os.environ.get("FROM", "1a6a978"))
cluster = Cluster(1, etcds=0, program=OLD)
server = spawn([sys.executable, ROOT / "tests/live/support/app.py", 24000], "server")
until(lambda: listening(24000), 20, "the server")


def collect(program, log):
    place = f"--cluster={cluster.addrs}", "--host=web-1", f"--spool={DIR}/spool"
    started = spawn([program, "collect", *place, "--tier=web", f"--pid={server.pid}"], log)
    until(lambda: "tracing as" in err(started), 40, "the collector")
    return started


def ask():
    return Load([24000], ["/orders"], 100, 3)


collector = collect(OLD, "old")
made = len(ask().wait())
load = ask()
kill(cluster.node[0], signal.SIGTERM)
cluster.program = STITCH
cluster.start(0)
until(lambda: "Upgrade this one" in err(collector), 60, "the refusal")
made += len(load.wait()) + len(ask().wait())
stop([collector])
collector = collect(STITCH, "new")
made += len(ask().wait())
stop([collector])
cluster.settle()
audit, listed = cluster.json(0, "audit"), len(cluster.lines(0, "requests?brief=true"))
lost = sum(audit["lost"].values()) + audit["unmatched"]["late"]
verdict(
    listed == made and not lost and audit["balanced"],
    f"{listed} of {made} requests are listed; {lost} events are lost or late",
)
