"""A collector runs at a cold copy, is restarted on its spool, and runs on through the restore.

Its receipt says that the first stream has ended, so the seal must go on, and the loss be counted.
It is killed for that restart. CONTROL=1: it is stopped cleanly.
"""

import shutil
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, err, kill, run, stop, until, verdict

cluster = Cluster(1, etcds=0)


def start(turn):
    collector = cluster.collect("web", "sh", "-c", "while sleep 0.05; do :; done")
    until(lambda: err(collector).count("tracing as") == turn, 40, "the collector")
    time.sleep(5)
    return collector


def while_stopped(work):
    kill(cluster.node[0], signal.SIGTERM)
    work()
    cluster.start(0)
    until(lambda: cluster.ready(1), 30, "the stitcher")


collector = start(1)
while_stopped(lambda: run("cp", "-a", "node0", "copy"))
time.sleep(4)
stop([collector]) if CONTROL else kill(collector)
start(2)
while_stopped(lambda: (shutil.rmtree("node0"), run("cp", "-a", "copy", "node0")))
time.sleep(30)
status = cluster.json(0, "status")
hosts = [(h["state"], h["holds_up"], h["lost"]["copies_lost"]) for h in status["hosts"]]
print(cluster.cli("status").stdout)
lag = cluster.seal_lag(status)
verdict(
    lag < 10, f"the seal is {lag:.0f} s behind; streams (state, holds up, copies_lost): {hosts}"
)
