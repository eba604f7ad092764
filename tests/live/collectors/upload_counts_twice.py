"""Ten slow uploads, which end in a 500, span a restart of their server's collector.

None may be listed twice, or as `complete` with a wrong latency or status. CONTROL=1: it runs on.
"""

import socket
import sys
import threading
import time
from statistics import median

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, spawn, stop, verdict

COUNT, PARTS = 10, 120
SERVER = """
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(500); self.send_header("Content-Length", "0"); self.end_headers()
http.server.ThreadingHTTPServer.request_queue_size = 99
http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""
took = []


def upload():
    with socket.create_connection(("127.0.0.1", 8000)) as line:
        began = time.monotonic()
        line.sendall(b"POST /a HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % (PARTS * 8000))
        for _ in range(PARTS):
            time.sleep(0.1)
            line.sendall(b"x" * 8000)
        line.recv(999)
        took.append(time.monotonic() - began)


cluster = Cluster(1, etcds=0)
server = spawn([sys.executable, "-c", SERVER], "web")
first = tiers.collect(cluster, "web", server)
time.sleep(2)
begin = tiers.now()
clients = [threading.Thread(target=upload) for _ in range(COUNT)]
for client in clients:
    client.start()
time.sleep(2)
if not CONTROL:
    stop([first])
    tiers.collect(cluster, "web", server, log="second")
for client in clients:
    client.join()
time.sleep(2)
end = tiers.now()
tiers.await_final(cluster, end)
found = cluster.lines(0, f"requests?range={tiers.span(begin, end)}")
whole = [each for each in found if not each["doubts"]]
wrong = [
    each for each in whole if each["latency_ns"] / 1e9 < min(took) - 0.2 or not each.get("failed")
]
listed = median([each["latency_ns"] / 1e9 for each in whole] or [0])
verdict(
    len(found) <= COUNT and not wrong,
    f"{len(found)} listed of {COUNT} made; {len(whole)} complete, of which "
    f"{len(wrong)} wrong; {listed:.1f} s for {median(took):.1f}",
)
