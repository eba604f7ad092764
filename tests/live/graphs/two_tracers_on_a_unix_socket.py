"""A front and a back have a collector each, and one lasting Unix socket. No callee may be wrong.

The back's collector misses one call that the front's has seen.

CONTROL=1: the socket is TCP.
"""

import socket
import sys
import time

from lab.rig.hosts import collect_command
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, err, need, spawn, stop, until, verdict

HEAD = f"""import socket, sys, time
family, address = (socket.AF_INET, ("127.0.0.1", 8002)) if {CONTROL} else (socket.AF_UNIX, "back")
"""
BACK = """listener = socket.create_server(address, family=family)
front = listener.accept()[0]
while front.recv(4096):
    time.sleep(0.004)
    front.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\nok")"""
FRONT = """back = socket.socket(family)
while back.connect_ex(address): time.sleep(0.1)
listener = socket.create_server(("127.0.0.1", 8001))
print("ready", file=sys.stderr)
while True:
    with listener.accept()[0] as client:
        back.sendall(client.recv(4096))
        client.sendall(back.recv(4096))"""


def trace(app):
    command = collect_command(cluster.addrs, f"{DIR}/spool-{app.name}", app.name)
    collector = spawn([*command, "--ring-size=512K", f"--pid={app.pid}"], f"collect-{app.name}")
    until(lambda: "tracing as" in err(collector), 30, "the collector")
    return collector


def ask():
    with socket.create_connection(("127.0.0.1", 8001)) as server:
        server.sendall(b"GET /api HTTP/1.1\r\nHost: x\r\n\r\n")
        server.recv(4096)
    time.sleep(0.05)


cluster = Cluster(1, etcds=0)
back = spawn([sys.executable, "-c", HEAD + BACK], "back")
front = spawn([sys.executable, "-c", HEAD + FRONT], "front")
until(lambda: "ready" in err(front), 30, "the front")
collectors = [trace(front)]
ask()
collectors.append(trace(back))
for _ in range(100):
    ask()
stop(collectors)
cluster.settle()
requests = cluster.lines(0, "requests?range=0..&origin=all")
need(requests, "no request was traced")
wrong = sum(
    not caller["start_mono_ns"] <= callee["start_mono_ns"] <= caller["end_mono_ns"]
    for caller, *callees in (request["hops"] for request in requests if not request["doubts"])
    for callee in callees
)
verdict(not wrong, f"{wrong} of {len(requests)} requests are complete with another's callee")
