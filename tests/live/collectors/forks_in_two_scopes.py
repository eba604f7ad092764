"""A server that forks for each connection is in two collectors' scopes. Each request counts once.

CONTROL=1: it stays out of the second one's cgroup.
"""

import socket
import sys
import tempfile
import time
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.scopes import cgroup_root, collect
from tests.live.support.script import CONTROL, listening, spawn, stop, until, verdict

REQUESTS = 200
SERVER = """
import socketserver
class Handler(socketserver.BaseRequestHandler):
    def handle(self): self.request.recv(9), self.request.sendall(b"done")
socketserver.ForkingTCPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""

cluster = Cluster(1, etcds=0)
group = Path(tempfile.mkdtemp(prefix="stitch-test-", dir=cgroup_root()))
server = spawn([sys.executable, "-c", SERVER], "server")
until(lambda: listening(8001), 40, "the server")
try:
    collectors = [
        collect(cluster, "first", f"--pid={server.pid}"),
        collect(cluster, "second", f"--cgroup={group}"),
    ]
    time.sleep(3)
    if not CONTROL:
        (group / "cgroup.procs").write_text(str(server.pid))
    for _ in range(REQUESTS):
        with socket.create_connection(("127.0.0.1", 8001)) as client:
            client.sendall(b"ask")
            client.recv(9)
        time.sleep(0.005)
    time.sleep(3)
    stop(collectors)
finally:
    stop([server])
    group.rmdir()
lost = sum(cluster.settle()["lost"].values())
hosts = [request["hops"][0]["host"] for request in cluster.lines(0, "requests")]
figure = f"{len(hosts)} requests for {REQUESTS}, {hosts.count('first')} on the first; {lost} lost"
verdict(len(hosts) == REQUESTS and not lost, figure)
