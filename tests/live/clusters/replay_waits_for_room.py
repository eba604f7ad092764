"""A replay at full speed meets a stitcher with little room, which also stalls. It drops nothing."""

import json
import signal
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import LAB, STITCH, need, run, spawn, until, verdict

flags = "--hosts=6", "--seconds=40", "--rate=300000", "--threads=2", "--output=recordings"
run(LAB, "fleet", *flags, "--start=1767225600").check_returncode()
made = json.loads(run(STITCH, "audit", "--json", "--input=recordings").stdout)["acknowledged"]
cluster = Cluster(1, memory="128M", disk="128M")
replay = spawn(
    [STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", "recordings"], "replay"
)
until(lambda: cluster.json(0, "status")["acknowledged"], 60, "the first batches")
cluster.node[0].send_signal(signal.SIGSTOP)
need(replay.poll() is None, "the replay ended too soon")
time.sleep(15)
cluster.node[0].send_signal(signal.SIGCONT)
code, audit = replay.wait(300), cluster.settle()
verdict(
    code == 0 and audit["acknowledged"] == made and not any(audit["lost"].values()),
    f"exit code {code}; {audit['acknowledged']} of {made} events; lost {audit['lost']}",
)
