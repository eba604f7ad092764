"""All five stitchers are killed, and four start again. `drain --force` must take the fifth at once.

CONTROL=1: it is run 5 s later.
"""

import time

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.script import CONTROL, kill, listening, until, verdict

cluster = Cluster(5)
cluster.fleet("f", 3, 300, "--rate=500", "--shape=lean")
until(lambda: cluster.json(0, "status")["acknowledged"], 40, "the first events")
for node in cluster.node.values():
    kill(node)
for i in range(4):
    cluster.start(i)
until(lambda: listening(RPC_PORT), 40, "a stitcher")
time.sleep(5 * CONTROL)
done = cluster.cli("drain", "--force", cluster.addr(4))
verdict(done.returncode == 0, (done.stdout or done.stderr).strip())
