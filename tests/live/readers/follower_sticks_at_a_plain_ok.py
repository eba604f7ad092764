"""A receiver, or a gateway before one, takes every span and answers 200 with the text "OK".

`otlp --follow` must get every stored request to it, as 0.6.0 did.

CONTROL=1: the reply's body is empty. HOW=json: it is {"status":"ok"}, a field that OTLP lacks.
"""

import http.server
import os
import threading
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, inside, web
from tests.live.support.script import CONTROL, STITCH, err, log, need, spawn, until, verdict
from tests.live.support.upkeep import within

JSON = os.environ.get("HOW") == "json"
REPLY = b"" if CONTROL else b'{"status":"ok"}' if JSON else b"OK"
bodies = []


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.send_header("Content-Type", "application/json" if JSON else "text/plain")
        self.send_header("Content-Length", str(len(REPLY)))
        self.end_headers()
        self.wfile.write(REPLY)


def traces():
    return list(inside(inside(inside(inside(bodies, 1), 2), 2), 1))


server = http.server.ThreadingHTTPServer(("127.0.0.1", 4318), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
until(lambda: cluster.json(0, "status")["final_before_ns"], 60, "the first results")
flags = f"--cluster={cluster.addrs}", "--follow", "--endpoint=http://127.0.0.1:4318"
follower = spawn([STITCH, "otlp", *flags], "otlp")
time.sleep(3)
Load([8001], ["/pay"], 20, 15).wait()
cluster.late()
stored = len(cluster.lines(0, "requests?brief=true"))
need(stored > 200, f"only {stored} requests are stored")
within(10, lambda: len(set(traces())) == stored)
log(err(follower)[-300:])
verdict(
    len(set(traces())) == stored,
    f"{len(set(traces()))} of {stored} stored requests reached it, in {len(traces())} spans",
)
