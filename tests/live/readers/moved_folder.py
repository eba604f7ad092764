"""`otlp` must exit with 0 if it has sent every request, though all data folders were moved by `cp`.

CONTROL=1: the stitcher is only stopped and started.
"""

import os
import shutil
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Receiver, span_of, web
from tests.live.support.script import CONTROL, need, run, until, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
time.sleep(2)
began = time.time()
load = Load([8001], ["/orders"], 40, 8)
time.sleep(3)
cluster.node[0].terminate()
cluster.node[0].wait()
if not CONTROL:
    os.rename(cluster.data(0), "old")
    run("cp", "-a", "old", cluster.data(0)).check_returncode()
    shutil.rmtree("old")
cluster.start(0)
until(lambda: cluster.ready(1), 60, "the cluster")
made = len(load.wait())
time.sleep(1)
ended = time.time()
need(cluster.late() == 0, "events came too late")
receiver = Receiver()
done = cluster.cli("otlp", f"--range={span_of(began, ended)}", "--endpoint", receiver.url)
need(len(receiver.roots()) == made, f"{len(receiver.roots())} of {made} requests were sent")
verdict(done.returncode == 0, f"exit code {done.returncode}: {done.stderr.strip()}")
