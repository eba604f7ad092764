"""A collector has over 2,048 lasting processes. One more moves into a second collector's scope.

Its requests must count once. CONTROL=1: it has 20.
"""

import sys
import tempfile
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.readers import APP, Load
from tests.live.support.scopes import cgroup_root, collect
from tests.live.support.script import CONTROL, kill, listening, need, spawn, stop, until, verdict

# Each idler stirs now and then, or the collector would let go of it.
FAMILY = """import os, sys, time
while not os.path.exists("go"): time.sleep(0.1)
for _ in range(int(sys.argv[1])):
    if not os.fork():
        while True: time.sleep(2)
time.sleep(10)
if not os.fork():
    open("pid", "w").write(str(os.getpid()))
    os.execv(sys.executable, [sys.executable, sys.argv[2], "8001"])
time.sleep(600)"""

cluster = Cluster(1, etcds=0)
app = APP
family = spawn([sys.executable, "-S", "-c", FAMILY, 20 if CONTROL else 2200, app], "family")
group = Path(tempfile.mkdtemp(prefix="stitch-test-", dir=cgroup_root()))
try:
    collectors = [
        collect(cluster, "first", f"--pid={family.pid}"),
        collect(cluster, "second", f"--cgroup={group}"),
    ]
    Path("go").touch()
    until(lambda: listening(8001), 90, "the server")
    (group / "cgroup.procs").write_text(Path("pid").read_text())
    Load([8001], ["/"], 100, 4).wait()  # Both trace it at first.
    time.sleep(0.5)
    begin = time.time_ns()
    made = len(Load([8001], ["/pay"], 100, 3).wait())
    time.sleep(1)
    stop(collectors)
finally:
    kill(family)
    until(lambda: not (group / "cgroup.procs").read_text(), 30, "the server's end")
    group.rmdir()
cluster.settle()
counted = sum(request["start_ns"] > begin - 2e8 for request in cluster.lines(0, "requests"))
need(counted > made / 2, "the server was not traced")
verdict(counted <= made, f"{counted} final requests for {made}")
