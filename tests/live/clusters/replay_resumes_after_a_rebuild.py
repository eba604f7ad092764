"""`replay --shift` is killed, etcd loses its disk and is rebuilt, and the replay is run again.

It must resume, and count nothing twice. The cluster has had the same recordings once before.

CONTROL=1: etcd is left alone. HOW=short: no earlier replay, but some recordings have ended.
"""

import json
import os
import shutil
import time
from pathlib import Path

from lab.rig.fleet import Fleet
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, err, kill, need, run, spawn, until, verdict
from tests.live.support.upkeep import within

SHORT = os.environ.get("HOW") == "short"
SHAPE = {"hosts": 3, "rate": 500, "shape": "lean", "incident": "none", "start": 1767225600}


def replay(speed):
    command = STITCH, "replay", f"--cluster={cluster.addrs}", f"--speed={speed}", "--shift", "in"
    return spawn(command, "replay")


def audit():
    return until(lambda: cluster.json(0, "audit"), 20, "an audit")


Fleet(seconds=20, seed=8, prefix="a-", **SHAPE).record(Path("in"))
if SHORT:
    Fleet(seconds=3, seed=9, prefix="b-", network=1, **SHAPE).record(Path("short"))
    for recording in Path("short").glob("*.stitch"):
        shutil.move(recording, "in")
expected = json.loads(run(STITCH, "audit", "--json", "--input=in").stdout)["acknowledged"]
cluster = Cluster(3)
if not SHORT:
    need(replay("max").wait() == 0, "the first replay failed")
    cluster.settle()
    expected *= 2
interrupted = replay(1)
time.sleep(10)
kill(interrupted)
need(0 < audit()["acknowledged"] < expected, "it was not under way")
if not CONTROL:
    kill(cluster.etcd[0])
    shutil.rmtree("etcd0")
    cluster.start_etcd(0, "--bootstrap")
    until(lambda: any("rebuilt" in err(node) for node in cluster.node.values()), 60, "the rebuild")
time.sleep(3)
resumed = replay(1)
code = resumed.wait(90)
within(10, lambda: audit()["open"] == 0)
last = audit()
verdict(
    code == 0 and last["acknowledged"] == expected and last["open"] == 0,
    f"{last['acknowledged']} events are acknowledged of {expected}, and {last['open']} are open; "
    f"the replay ended with {code} {err(resumed).strip()}",
)
