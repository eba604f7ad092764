"""Collectors start while one of three stitchers is silent, as a dead machine is.

None of their events may be `late`.

NODES=5 DOWN=2 shows it too. SAME=1: they are restarts of one host, on one spool.
HOW=kill: it refuses connections, which does no harm. CONTROL=1: all run.
"""

import os
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, err, kill, released, stop, until, verdict

NODES, DOWN = int(os.environ.get("NODES", 3)), int(os.environ.get("DOWN", 1))
program = released("981d946c") if os.environ.get("OLD") else STITCH
cluster = Cluster(NODES, program=program)
cluster.collect("steady", "sh", "-c", "while sleep 0.5; do :; done")
until(lambda: cluster.json(0, "status")["final_before_ns"], 60, "a first seal")
for i in range(NODES - DOWN, NODES) if not CONTROL else ():
    kill(cluster.node[i], signal.SIGKILL if os.environ.get("HOW") == "kill" else signal.SIGSTOP)
    time.sleep(3)
time.sleep(3)
counts = [cluster.late()]
for turn in range(4):
    host = "new" if os.environ.get("SAME") else f"new-{turn}"
    collector = cluster.collect(host, "sh", "-c", "while sleep 0.02; do :; done")
    until(lambda: err(collector).count("tracing as") > turn * (host == "new"), 40, "the collector")
    time.sleep(3.5)
    counts.append(cluster.late())
    stop([collector])
each = [after - before for before, after in zip(counts, counts[1:])]
named = sum(bool(window.get("sealed_without")) for window in cluster.lines(0, "windows"))
verdict(
    not any(each), f"late events of four starts: {each}; windows that name a missing host: {named}"
)
