"""A traced shell starts servers in a second collector's cgroup. Their requests must count once.

CONTROL=1: they stay out of that cgroup.
"""

import socket
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.scopes import cgroup_root, collect
from tests.live.support.script import CONTROL, need, spawn, stop, until, verdict

ROUNDS, REQUESTS = 3, 200
SERVER = """
import os, socket, sys
for path in sys.argv[1:]: open(path, "w").write(str(os.getpid()))
client = socket.create_server(("127.0.0.1", 8001)).accept()[0]
while client.recv(9): client.sendall(b"done")
"""
SHELL = 'until [ -e go ]; do sleep 0.1; done; for _ in $(seq "$0"); do "$@"; done; sleep 600'


def connect():
    with suppress(OSError):
        return socket.create_connection(("127.0.0.1", 8001))


cluster = Cluster(1, etcds=0)
group = Path(tempfile.mkdtemp(prefix="stitch-test-", dir=cgroup_root()))
move = [] if CONTROL else [group / "cgroup.procs"]
shell = spawn(["sh", "-c", SHELL, ROUNDS, sys.executable, "-c", SERVER, *move], "shell")
try:
    collectors = [
        collect(cluster, "first", f"--pid={shell.pid}"),
        collect(cluster, "second", f"--cgroup={group}"),
    ]
    time.sleep(2)
    Path("go").touch()
    for _ in range(ROUNDS):
        with until(connect, 30, "a server") as server:
            for _ in range(REQUESTS):
                server.sendall(b"ask")
                server.recv(9)
                time.sleep(0.005)
    time.sleep(1)
    stop(collectors)
finally:
    stop([shell])
    group.rmdir()
cluster.settle()
counted, made = len(cluster.lines(0, "requests")), ROUNDS * REQUESTS
need(counted > made / 2, "the servers were not traced")
verdict(counted <= made, f"{counted} final requests for {made}")
