"""A cold copy is taken before an upgrade from 0.3.0, and put back after it.

A collector of 0.3.0 starts after the copy, and runs on through the restore. What was acknowledged
since must be counted. CONTROL=1: the copy is of this release.
"""

import re
import shutil
import signal
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, STITCH, kill, need, released, run, until, verdict

OLD = released("981d946c")
cluster = Cluster(1, etcds=0, program=STITCH if CONTROL else OLD)


def serve(seconds):
    cluster.program = OLD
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


end(serve(2))
cluster.settle()
while_stopped(lambda: run("cp", "-a", "node0", "copy"))
collector = serve(4)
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
