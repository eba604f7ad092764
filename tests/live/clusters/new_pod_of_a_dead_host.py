"""A dead host's new pod must make no stored request, and a client that it knew must still count.

Once the host is retired, that pod is a client like any other. CONTROL=1: its collector lives on.
"""

import os
import sys
import time
from collections import Counter

from lab.rig.programs import output
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, kill, out, spawn, until, verdict, write

CALLS = 20
SERVER = """import http.server as h
class Ok(h.BaseHTTPRequestHandler):
    def do_GET(self): self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
server = h.HTTPServer(("10.244.0.1", 8002), Ok)
print("ready", flush=True)
server.serve_forever()"""
CLIENT = f"""import http.client as h
for _ in range({CALLS}):
    link = h.HTTPConnection("10.244.0.1", 8002); link.request("GET", "/"); link.getresponse()"""


def pod(name, address):
    """Returns the start of a command that runs in it."""
    pid = spawn(["unshare", "--net", "sleep", "600"], name).pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, name)
    enter = ["nsenter", f"--net=/proc/{pid}/ns/net"]
    output("sh", "-ec", f"ip link add {name} master br0 up type veth peer name eth0 netns {pid}")
    output(*enter, "sh", "-ec", f"ip addr add {address}/16 dev eth0; ip link set eth0 up")
    return enter


def origins(*pods):
    """Of the requests that they make now, once those are stored."""
    begin = time.time()
    for enter in pods:
        output(*enter, sys.executable, "-c", CLIENT)
    end = time.time() + 1
    until(lambda: (cluster.json(0, "status")["stored_before_ns"] or 0) > end * 1e9, 60, "the seal")
    rows = cluster.lines(0, f"requests?origin=all&range={begin - 0.5:.3f}..{end:.3f}")
    return Counter((row["hops"][0]["client"].partition(":")[0], row["origin"]) for row in rows)


output("sh", "-ec", "ip link add br0 up type bridge; ip addr add 10.244.0.1/16 dev br0")
balancer = pod("balancer", "10.244.200.1")
cluster = Cluster(1, flags=["--wait-for-hosts=3s"], etcds=0)
node = cluster.collect("node-1", *pod("old", "10.244.1.2"), "sleep", "600")
back = cluster.collect("back-1", sys.executable, write("server.py", SERVER))
until(lambda: "ready" in out(back), 40, "the server")
until(lambda: len(cluster.json(0, "status")["hosts"]) == 2, 40, "both hosts")
before = origins(balancer)
time.sleep(1)
if not CONTROL:
    kill(node)
new = pod("new", "10.244.7.9")
time.sleep(1)
during = origins(balancer, new)
cluster.cli("retire", "node-1")
time.sleep(5)
after = origins(new)
known = {("10.244.200.1", "outside"): CALLS}
verdict(
    before == known
    and during == known | {("10.244.7.9", "outside" if CONTROL else "unknown"): CALLS}
    and after == {("10.244.7.9", "outside"): CALLS},
    f"before {dict(before)}, while it is dead {dict(during)}, once retired {dict(after)}",
)
