"""A request enqueues a job, and then works for 4 s more. `otlp --follow --origin all` runs.

"A job's span has a link to the request that made it."

CONTROL=1: the request replies at once.
"""

import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Receiver, fields, inside
from tests.live.support.script import STITCH, listening, log, need, spawn, until, verdict

WEB = """
import http.server, json, os, redis, time, uuid
broker = redis.Redis()
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        broker.lpush("emails", json.dumps({"id": str(uuid.uuid4())}))
        time.sleep(0 if os.environ.get("CONTROL") else 4)
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
WORKER = """
import redis, time
broker = redis.Redis()
while True:
    if broker.brpop("emails", 1):
        time.sleep(0.01)
"""
CONSUMER = 5

cluster = Cluster(1, etcds=0)
receiver = Receiver()
spawn(["redis-server", "--save", ""], "redis")
until(lambda: listening(6379), 30, "Redis")
for host, text in ("worker", WORKER), ("web", WEB):
    cluster.collect(host, sys.executable, "-c", text, flags=[f"--tier={host}"])
until(lambda: listening(8001) and len(cluster.json(0, "status")["hosts"]) == 2, 90, "the hosts")
time.sleep(4)
flags = "--follow", "--origin=all", f"--endpoint={receiver.url}"
spawn([STITCH, "otlp", f"--cluster={cluster.addrs}", *flags], "otlp")
time.sleep(2)
made = len(Load([8001], ["/orders"], 6, 10, threads=12).wait())
cluster.late()
time.sleep(4)
rows = cluster.lines(0, "requests?origin=job&links=true")
need(made == sum(row["producer"] is not None for row in rows), "some jobs have no producer")
spans = [dict(fields(span)) for span in inside(inside(inside(receiver.bodies, 1), 2), 2)]
jobs = [span for span in spans if span[6] == CONSUMER]
log(len(spans), "spans")
need(len(jobs) == made > 0, "some jobs were not exported")
linked = sum(13 in span for span in jobs)
verdict(linked == made, f"{linked} of {made} jobs' spans have a link to their request")
