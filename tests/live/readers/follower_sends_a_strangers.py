"""`otlp --follow` must send no request of another cluster that has its address for a while.

CONTROL=1: the other cluster has no host.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Receiver
from tests.live.support.script import CONTROL, DIR, STITCH, spawn, until, verdict


def swap(away, back):
    cluster.node[0].terminate()
    cluster.node[0].wait()
    os.rename(cluster.data(0), away)
    os.rename(back, cluster.data(0))
    cluster.start(0)
    until(lambda: cluster.ready(1), 60, "the cluster")


def serve(name):
    cluster.fleet(name, 3, 3, "--rate=1000").wait()
    cluster.settle()
    time.sleep(5)


os.environ["XDG_STATE_HOME"] = f"{DIR}/state"
cluster = Cluster(1, etcds=0)
receiver = Receiver()
spawn([STITCH, "otlp", "--follow", "--cluster", cluster.addrs, "--endpoint", receiver.url], "otlp")
time.sleep(2)
serve("before")
os.mkdir("empty")
swap("own", "empty")
if not CONTROL:
    serve("stranger")
swap("other", "own")
serve("after")
own = len(cluster.lines(0, "requests?brief=true"))
until(lambda: len(receiver.roots()) >= own, 30, "the export")
verdict(len(receiver.roots()) == own, f"{len(receiver.roots())} requests were sent, for {own}")
