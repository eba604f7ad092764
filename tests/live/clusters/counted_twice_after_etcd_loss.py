"""A collector is stopped, and the answer to its last call is lost, so its spool keeps those
batches. etcd then loses its disk and is rebuilt. The next collector sends them again, and they
count twice.

CONTROL=1 leaves etcd alone.
"""

import http.client
import http.server
import os
import shutil
import signal
import sys
import time

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    log,
    log_of,
    must,
    need,
    nft,
    spawn,
    until,
    verdict,
)

SERVER = """
import http.server
class Quiet(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
    def log_message(*_): pass
http.server.HTTPServer(("127.0.0.1", 22900), Quiet).serve_forever()
"""
GROUP = 23000


def call(times):
    for _ in range(times):
        connection = http.client.HTTPConnection("127.0.0.1:22900")
        connection.request("GET", "/")
        connection.getresponse().read()
        connection.close()


def collect(host, pid):
    flags = f"--host={host}", f"--spool={DIR / host}", f"--pid={pid}", "--tier=web", "--kernel-only"
    return spawn(host, STITCH, "collect", f"--cluster={cluster.addrs}", *flags, group=GROUP)


def host_of(name):
    return next((one for one in cluster.status()["hosts"] if one["host"] == name), None)


cluster = Cluster()
server = spawn("server", sys.executable, "-c", SERVER)
idler = spawn("idler", "sleep", "1000")
output = "table inet t { chain o { type filter hook output priority 0; %s\n}\n}"
nft(output % f"meta skgid {GROUP} ct mark set 1")
# The last batch must be in the first call that gets no answer, which may take a few tries.
for attempt in range(8):
    name = f"web-{attempt}"
    collector = collect(name, server.pid)
    until(60, lambda: (host_of(name) or {}).get("progress_ns"), "the collector")
    time.sleep(2)
    before = host_of(name)["progress_ns"]
    while host_of(name)["progress_ns"] == before:
        pass
    call(10)
    nft("add rule inet t o ct mark 1 ct direction reply drop")
    collector.terminate()
    collector.wait()
    must("nft", "flush", "chain", "inet", "t", "o")
    nft(output % f"meta skgid {GROUP} ct mark set 1")
    if first := cluster.settled(8):
        break
    collector = collect(name, idler.pid)
    time.sleep(6)
    collector.terminate()
    collector.wait()
need(first and first["balanced"], "no stream was closed")
need("events wait in" in log_of(name), "the spool has nothing")
log(log_of(name).strip().splitlines()[-1])
until(20, lambda: not cluster.status()["hosts"], "the stream to leave the roster")
log("before:", first)

if not CONTROL:
    os.killpg(cluster.etcd.pid, signal.SIGKILL)
    cluster.etcd.wait()
    shutil.rmtree(DIR / "etcd")
    cluster.start_etcd("--bootstrap")

    def rebuilt():
        return any("rebuilt the meta store" in log_of(f"node{i}") for i in cluster.node)

    until(60, rebuilt, "the rebuild")
    time.sleep(3)

# The next collector traces a process that sleeps, so it has no events of its own.
collector = collect(name, idler.pid)
until(60, lambda: (host_of(name) or {}).get("progress_ns"), "the next collector")
time.sleep(8)
own = max(cluster.status()["hosts"], key=lambda one: one["progress_ns"] or 0)["acknowledged"]
collector.terminate()
collector.wait()
second = cluster.settled(60)
need(second, "the audit did not catch up")
log("after:", second)
extra = second["acknowledged"] - first["acknowledged"] - own
verdict(
    extra == 0,
    "no event counted again",
    f"{extra} counted again; the audit's balanced is {second['balanced']}",
)
