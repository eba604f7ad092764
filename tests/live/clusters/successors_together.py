"""Four collectors die with their spools and are given up. Their successors start together.

Each death must be one `unclean_end`. To bring them together, etcd is paused while they start.
CONTROL=1: they are not given up first.
"""

import shutil
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, until, verdict

HOSTS = [f"h{i}" for i in range(4)]
IDLE = "sh", "-c", "while sleep 0.1; do :; done"
cluster = Cluster(3, flags=[f"--silence-limit={300 if CONTROL else 2}s"])


def start(turn):
    for host in HOSTS:
        shutil.rmtree(f"spool-{host}", ignore_errors=True)
    started = [cluster.collect(host, *IDLE, flags=["--kernel-only"]) for host in HOSTS]
    until(lambda: all(err(one).count("tracing as") > turn for one in started), 90, "collectors")
    return started


collectors = start(0)
time.sleep(2)
for turn in 1, 2:
    for collector in collectors:
        kill(collector)
    time.sleep(5)
    kill(cluster.etcd[0], signal.SIGSTOP)
    collectors = start(turn)
    time.sleep(1)
    kill(cluster.etcd[0], signal.SIGCONT)
    time.sleep(7)
counted = until(lambda: cluster.json(0, "audit"), 20, "an audit")["lost"]["unclean_end"]
verdict(counted == 2 * len(HOSTS), f"{counted} unclean ends for {2 * len(HOSTS)} killed collectors")
