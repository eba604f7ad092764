"""After its collector was killed and restarted, a host's calls for no request must be listed.

CONTROL=1: it serves one request after the restart.
"""

import http.client
import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.graphs import get
from tests.live.support.script import (
    CONTROL,
    STITCH,
    err,
    kill,
    listening,
    run,
    spawn,
    until,
    verdict,
)

SERVER = """
import http.client, http.server, os, sys, threading, time
address, port = sys.argv[1], int(sys.argv[2])
def call():
    link = http.client.HTTPConnection("10.0.0.2", 8002, source_address=(address, 0))
    link.request("GET", "/"); link.getresponse().read(); link.close()
def job():
    while not os.path.exists("job"): time.sleep(0.1)
    for _ in range(20): call()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if port == 8001: call()
        self.send_response(204); self.end_headers()
if port == 8001: threading.Thread(target=job).start()
http.server.HTTPServer((address, port), Handler).serve_forever()
"""


def collect(name, server, attempt=""):
    flags = f"--host={name}", f"--tier={name}", f"--spool=spool-{name}", f"--pid={server.pid}"
    process = spawn([STITCH, "collect", f"--cluster={cluster.addrs}", *flags], name + attempt)
    until(lambda: "tracing as" in err(process), 30, "a collector")
    return process


def visit():
    get(8001, link=http.client.HTTPConnection("10.0.0.1", 8001))


cluster = Cluster(1, etcds=0)
for number in 1, 2:
    run("ip", "address", "add", f"10.0.0.{number}/32", "dev", "lo")
app, shop = (
    spawn([sys.executable, "-c", SERVER, f"10.0.0.{n}", 8000 + n], f"s{n}") for n in (1, 2)
)
until(lambda: listening(8001) and listening(8002), 30, "the servers")
first = collect("app", app)
collect("shop", shop)
for _ in range(20):
    visit()
    time.sleep(0.1)
time.sleep(2)
kill(first)
collect("app", app, "-again")
time.sleep(4)
if CONTROL:
    visit()
time.sleep(2)
open("job", "w").close()
time.sleep(5)
listed = len(cluster.lines(0, "requests?entry=shop&origin=internal"))
verdict(listed == 20, f"{listed} of the job's 20 calls are internal requests")
