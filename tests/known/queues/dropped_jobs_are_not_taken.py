"""A worker's spool overflows in an outage of the cluster. Every job runs.

A request whose job was among the dropped events must not say that nobody took it.

CONTROL=1: the spool is large enough.
"""

import sys
import time
from collections import Counter

from lab.rig.hosts import collect_command
from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, err, listening, log, need, run, spawn, until
from tests.live.support.script import verdict
from tests.live.support.upkeep import brief, restart

WEB = """
import http.server, json, redis, uuid
broker = redis.Redis()
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        broker.lpush("emails", json.dumps({"id": str(uuid.uuid4())}))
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


def collect(host, size):
    flags = f"--tier={host}", f"--pid={apps[host].pid}", "--ring-size=256K", f"--spool-size={size}"
    collector = spawn(collect_command(cluster.addrs, f"spool-{host}", host, *flags), host)
    until(lambda: "tracing as" in err(collector), 90, host)


cluster = Cluster(1, etcds=0)
spawn(["redis-server", "--save", ""], "redis")
until(lambda: listening(6379), 30, "Redis")
texts = {"web": WEB, "worker": WORKER}
apps = {host: spawn([sys.executable, "-c", text], f"app-{host}") for host, text in texts.items()}
collect("web", "4M")
collect("worker", "4M" if CONTROL else "16K")
time.sleep(3)
load = Load([8001], ["/orders"], 30, 22, threads=2)
time.sleep(3)
stop(cluster.node[0])
time.sleep(12)
restart(cluster)
made = len(load.wait())
time.sleep(2)
need(cluster.late() == 0, "some events were late")
need(run("redis-cli", "llen", "emails").stdout.strip() == "0", "some jobs still wait")
audit = cluster.json(0, "audit")
log(brief(audit))
need(CONTROL or audit["lost"]["spool_full"], "nothing was dropped")
reply = cluster.get(0, "requests?origin=all&links=true")
rows = reply.lines()
states = Counter((row["certainty"], job["state"]) for row in rows for job in row.get("jobs", []))
log("notes:", reply.note, cluster.get(0, "queues").note, cluster.get(0, "services").note)
log(cluster.cli("queues").stdout)
verdict(
    all(state != "not_taken" for _, state in states),
    f"all {made} jobs ran, and their requests say {dict(states)}",
)
