"""The first of three addresses is a stitcher that is cut off from the others and etcd.

`otlp --follow` stays with it, and exports nothing.

CONTROL=1: it is dead.
"""

import time

from tests.live.support.cluster import Cluster, cut
from tests.live.support.readers import Receiver
from tests.live.support.script import CONTROL, STITCH, err, kill, log, need, spawn, verdict

cluster = Cluster(3, memory="256M")
receiver = Receiver()
cluster.fleet("f", 6, 120, "--shape=lean", "--rate=1000", "--incident=none")
time.sleep(5)
if CONTROL:
    kill(cluster.node[0])
else:
    cut(0)
time.sleep(10)
began = time.time()
otlp = spawn(
    [STITCH, "otlp", "--cluster", cluster.addrs, "--follow", "--endpoint", receiver.url], "otlp"
)
time.sleep(60)
final = sum(x["final"] for x in cluster.lines(1, f"requests?brief=true&range={began:.1f}.."))
need(final > 1000, "the cluster did not go on")
log(err(otlp).splitlines()[-1:])
verdict(
    len(receiver.roots()) > final / 2,
    f"{len(receiver.roots())} of {final} requests that became final in 60 s were exported",
)
