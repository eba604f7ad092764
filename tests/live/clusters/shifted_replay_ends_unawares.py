"""`replay --shift` is stopped while a stitcher stalls over its last batches, and is run again.

Nothing may count twice.

CONTROL=1: the stall is earlier.
"""

import json
import signal
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, LAB, STITCH, need, run, spawn, verdict

Path("recorded").mkdir()
size = "--hosts=3", "--seconds=5", "--rate=5000", "--shape=lean"
run(LAB, "fleet", "--output=recorded", *size).check_returncode()
recorded = json.loads(run(STITCH, "audit", "--json", "--input=recorded").stdout)["acknowledged"]
cluster = Cluster(1, etcds=0)
replay = spawn([STITCH, "replay", "--cluster", cluster.addrs, "--shift", "recorded"], "replay")
while cluster.json(0, "status")["acknowledged"] < recorded * (0.4 if CONTROL else 0.9):
    need(replay.poll() is None, "the replay has ended")
    time.sleep(0.02)
cluster.node[0].send_signal(signal.SIGSTOP)
time.sleep(2)
while replay.poll() is None:
    replay.send_signal(signal.SIGINT)
    time.sleep(5)
cluster.node[0].send_signal(signal.SIGCONT)
need(replay.returncode != 0, "the replay had ended")
time.sleep(1)
cluster.cli("replay", "--shift", "recorded").check_returncode()
stored = cluster.settle()["acknowledged"]
verdict(stored == recorded, f"{stored} events are stored, of {recorded}")
