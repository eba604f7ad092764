"""Two collectors have a busy server in their scopes, and the one that traces it stops.

Requests that neither has seen must be counted as a loss. CONTROL=1: the other one stops.
"""

import sys
import tempfile
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import APP, Load
from tests.live.support.scopes import cgroup_root, collect
from tests.live.support.script import CONTROL, listening, need, spawn, stop, until, verdict

cluster = Cluster(1, etcds=0)
server = spawn([sys.executable, APP, 8001], "server")
until(lambda: listening(8001), 40, "the server")
group = Path(tempfile.mkdtemp(prefix="stitch-test-", dir=cgroup_root()))
try:
    collectors = [
        collect(cluster, "first", f"--pid={server.pid}"),
        collect(cluster, "second", f"--cgroup={group}"),
    ]
    (group / "cgroup.procs").write_text(str(server.pid))
    Load([8001], ["/"], 100, 4).wait()  # Both trace it at first.
    time.sleep(0.5)
    begin = time.time_ns()
    load = Load([8001], ["/pay"], 800, 5, threads=8)
    time.sleep(2)
    stop([collectors[CONTROL]])
    made = len(load.wait())
    time.sleep(1)
    stop(collectors)
finally:
    stop([server])
    group.rmdir()
lost = sum(cluster.settle()["lost"].values())
hosts = [r["hops"][0]["host"] for r in cluster.lines(0, "requests") if r["start_ns"] > begin - 2e8]
need(CONTROL or "second" in hosts, "the second collector did not take over")
verdict(len(hosts) >= made or lost, f"{len(hosts)} of {made} requests are seen; {lost} events lost")
