"""The receiver's key is replaced, and the exporter gets the new one some seconds later.

An exporter whose headers have changed "may repeat spans but skips none".

CONTROL=1: the receiver answers the old key with 503, not with 401.
"""

import http.server
import threading
import time

from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, inside, web
from tests.live.support.script import CONTROL, STITCH, err, log, need, spawn, until, verdict
from tests.live.support.upkeep import within

key, bodies = "old", []


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        taken = self.headers["api-key"] == key
        if taken:
            bodies.append(body)
        self.send_response(200 if taken else 503 if CONTROL else 401)
        self.send_header("Content-Type", "application/x-protobuf")
        self.send_header("Content-Length", "0")
        self.end_headers()


def follow(value):
    flags = "--follow", "--endpoint=http://127.0.0.1:4318", f"--header=api-key={value}"
    return spawn([STITCH, "otlp", f"--cluster={cluster.addrs}", *flags], f"otlp-{value}")


def traces():
    return len(set(inside(inside(inside(inside(bodies, 1), 2), 2), 1)))


server = http.server.ThreadingHTTPServer(("127.0.0.1", 4318), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
until(lambda: cluster.json(0, "status")["final_before_ns"], 60, "the first results")
first = follow("old")
time.sleep(3)
load = Load([8001], ["/pay"], 20, 20)
until(traces, 30, "the first span")
key = "new"
time.sleep(10)
stop(first)
second = follow("new")
load.wait()
cluster.late()
stored = len(cluster.lines(0, "requests?brief=true"))
need(stored > 200, f"only {stored} requests are stored")
within(10, lambda: traces() == stored)
log(err(first)[-300:], err(second))
verdict(traces() == stored, f"{traces()} of {stored} stored requests reached the receiver")
