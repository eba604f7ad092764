"""After a restore from a cold copy, what was acknowledged since must be counted as `copies_lost`.

WAY=old (default): a collector of 0.3.0 starts after the copy, and runs on through the restore.
WAY=upgraded: one of 0.3.0 runs at the copy, and is upgraded on its spool before the restore.
WAY=many: one of this release is stopped and started 20 times on its spool after the copy.
CONTROL=1: the collector is of this release; with WAY=many it is restarted 3 times.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, STITCH, kill, need, released, run, until, verdict

WAY = os.environ.get("WAY", "old")
FIRST = STITCH if CONTROL or WAY == "many" else released("981d946c")
cluster = Cluster(1, etcds=0)


def serve(program, seconds):
    cluster.program = program
    collector = web(cluster, "web", "web", 8001)
    cluster.program = STITCH
    Load([8001], ["/a"], 100, seconds).wait()
    return collector


def end(collector):
    collector.terminate()
    collector.wait()


def while_stopped(work):
    kill(cluster.node[0], signal.SIGTERM)
    work()
    cluster.start(0)
    until(lambda: cluster.ready(1), 30, "the stitcher")


def put_back():
    shutil.rmtree("node0")
    run("cp", "-a", "copy", "node0")


collector = serve(FIRST, 2)
if WAY != "upgraded":
    end(collector)
    cluster.settle()
while_stopped(lambda: run("cp", "-a", "node0", "copy"))
if WAY == "upgraded":
    Load([8001], ["/a"], 100, 4).wait()
    end(collector)
for _ in range((3 if CONTROL else 20) * (WAY == "many")):
    end(serve(STITCH, 0.3))
collector = serve(FIRST if WAY == "old" else STITCH, 4)
time.sleep(2)
while_stopped(put_back)
time.sleep(8)
end(collector)
time.sleep(5)
audit = cluster.json(0, "audit")
endings = re.findall(r"(\d+) events, (\d+) lost", Path("web.log").read_text())
need(all(lost == "0" for _, lost in endings), "a collector lost events")
missing = sum(int(events) for events, _ in endings) - audit["acknowledged"]
lost = {reason: count for reason, count in audit["lost"].items() if count}
verdict(not missing, f"{missing} events are in no count; lost {lost}, balanced {audit['balanced']}")
