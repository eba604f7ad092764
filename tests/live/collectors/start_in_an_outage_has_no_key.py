"""A worker's collector stops cleanly, as at a reboot, and starts again in an outage of 12 s.

It traces every job, and loses no event. The results must be those of no outage.

CONTROL=1: it starts just before the outage.
"""

import sys
import time
from collections import Counter

from lab.rig.hosts import collect_command
from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, err, listening, log, need, spawn, until, verdict
from tests.live.support.upkeep import brief, restart

WEB = """
import http.server, json, redis, uuid
broker = redis.Redis()
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        broker.lpush("kestrel", json.dumps({"id": str(uuid.uuid4())}))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
WORKER = """
import redis, time
broker = redis.Redis()
while True:
    if broker.brpop("kestrel", 1):
        time.sleep(0.01)
"""


def collect(host, name):
    flags = f"--tier={host}", f"--pid={apps[host].pid}", "--ring-size=256K"
    collector = spawn(collect_command(cluster.addrs, f"spool-{host}", host, *flags), name)
    until(lambda: "tracing as" in err(collector), 90, name)
    time.sleep(2)
    return collector


cluster = Cluster(1, etcds=0)
spawn(["redis-server", "--save", ""], "redis")
until(lambda: listening(6379), 30, "Redis")
texts = {"web": WEB, "worker": WORKER}
apps = {host: spawn([sys.executable, "-c", text], f"app-{host}") for host, text in texts.items()}
collect("web", "web")
stop(collect("worker", "first"))
if CONTROL:
    collect("worker", "second")
stop(cluster.node[0])
if not CONTROL:
    collect("worker", "second")
made = len(Load([8001], ["/orders"], 10, 10, threads=1).wait())
time.sleep(2)
restart(cluster)
time.sleep(3)
need(cluster.late() == 0, "some events were late")
audit = cluster.json(0, "audit")
log(brief(audit))
need(not any(audit["lost"].values()), "events were lost")
rows = cluster.lines(0, "requests?origin=all&links=true")
jobs = [row for row in rows if row["origin"] == "job"]
need(len(jobs) == made, f"{len(jobs)} of {made} jobs were traced")
states = Counter(job["state"] for row in rows for job in row.get("jobs", []))
log(Counter((job["certainty"], job["queue"], job.get("producer_missing")) for job in jobs))
log(cluster.cli("queues").stdout)
verdict(states["ran"] == made, f"all {made} jobs ran, and their requests say {dict(states)}")
