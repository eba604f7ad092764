"""What a collector's processes called before it began must not make their later calls requests.

It dies at once. One of them is in a pod, and the other calls over loopback. A load balancer still
counts. CONTROL=1: there is no such collector.
"""

import os
import sys
import time

from lab.rig.hosts import collect_command
from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, kill, out, spawn, until, verdict, write

SERVER = """import http.server as h
class Ok(h.BaseHTTPRequestHandler):
    def do_GET(self): self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
server = h.HTTPServer(("", 8002), Ok)
print("ready", flush=True)
server.serve_forever()"""
CLIENTS = "10.244.200.1", "10.244.1.2", "127.0.0.1"


def pod(name, address):
    pid = spawn(["unshare", "--net", "sleep", "600"], name).pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, name)
    output("sh", "-ec", f"ip link add {name} master br0 up type veth peer name eth0 netns {pid}")
    setup = f"ip addr add {address}/16 dev eth0; ip link set eth0 up"
    output("nsenter", f"--net=/proc/{pid}/ns/net", "sh", "-ec", setup)
    return pid


def origins():
    """Of a request from each client, once those are stored."""
    begin = time.time()
    for pid, server in (balancer, "10.244.0.1"), (old, "10.244.0.1"), (os.getpid(), "127.0.0.1"):
        output("nsenter", f"--net=/proc/{pid}/ns/net", "curl", "-s", f"http://{server}:8002/")
    end = time.time() + 1
    until(lambda: (cluster.json(0, "status")["stored_before_ns"] or 0) > end * 1e9, 60, "the seal")
    rows = cluster.lines(0, f"requests?origin=all&range={begin - 0.5:.3f}..{end:.3f}")
    found = {row["hops"][0]["client"].partition(":")[0]: row["origin"] for row in rows}
    return [found.get(client) for client in CLIENTS]


output("sh", "-ec", "ip link add br0 up type bridge; ip addr add 10.244.0.1/16 dev br0")
balancer, old = pod("balancer", CLIENTS[0]), pod("old", CLIENTS[1])
cluster = Cluster(1, flags=["--wait-for-hosts=3s"], etcds=0)
back = cluster.collect("back-1", sys.executable, write("server.py", SERVER))
until(lambda: "ready" in out(back) and cluster.json(0, "status")["hosts"], 40, "the server")
before = origins()
if not CONTROL:
    flags = "--ring-size=256K", f"--pid={old}"
    node = spawn(collect_command(cluster.addrs, f"{DIR}/spool", "node-1", *flags), "node-1")
    until(lambda: len(cluster.json(0, "status")["hosts"]) == 2, 40, "the second host")
    kill(node)
time.sleep(2)
after = origins()
doubted = "outside" if CONTROL else "unknown"
verdict(
    before == ["outside"] * 3 and after == ["outside", doubted, doubted],
    f"{CLIENTS} were {before}, and then {after}",
)
