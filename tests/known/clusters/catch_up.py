"""Each stitcher gets a CPU quota that the load fills to 70%. Then one of five is killed.

Answers must stay under 3 s old, and results be final again within 90 s.
CONTROL=1: the load fills 35%.
"""

from tests.live.support.busy import quotas, watch
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, verdict

cluster = Cluster(5, memory="1G", disk="2G")
cluster.fleet("f", 48, 130, "--shape=lean", "--rate=100000", "--incident=none")
with quotas(cluster, 0.35 if CONTROL else 0.7):
    kill(cluster.node[3])
    seen = watch(cluster, 90)
oldest, lag = max(one.age for one in seen), seen[-1].lag
verdict(oldest < 3 and lag < 3, f"answers up to {oldest:.1f} s old; finals end {lag:.1f} s behind")
