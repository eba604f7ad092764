"""web is slow but never fails. A background job's calls to `reports`, which web never calls, fail.
No failures may be told of web. CONTROL=1: web stays quick.
"""

import sys
import time

from tests.live.support.cluster import Cluster
from tests.live.support.plans import load, shop, verdict_metrics, watch
from tests.live.support.readers import Prometheus
from tests.live.support.script import CONTROL, listening, log, need, until, verdict, write


# A server whose background job calls PORT 20 times a second, with the plan in FILE.
CRON = r"""
import socket, sys, threading, time
def job():
    link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    while True:
        time.sleep(0.2)
        plan = open(sys.argv[2], "rb").read()
        link.sendall(b"GET /reports HTTP/1.1\r\nHost: a\r\nX-Plan: %s\r\n\r\n" % plan)
        link.recv(4096)
for _ in range(4):
    threading.Thread(target=job, daemon=True).start()
listener = socket.create_server(("127.0.0.1", 8009))
while True:
    link = listener.accept()[0]
    while link.recv(4096):
        link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
"""

cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001), shop(cluster, "reports-1", "reports", 8002)
cluster.collect(
    "cron-1",
    sys.executable,
    write("cron.py", CRON),
    8002,
    write("plan", "{}"),
    flags=["--tier=cron"],
)
until(lambda: listening(8009), 60, "the job")
prometheus, web = Prometheus(1), {"sleep": 0.01}
done = load(8001, "/orders", web)
load(8009, "/metrics", {}, 1, 1)
time.sleep(30)
web["sleep"] = 0.01 if CONTROL else 0.1
time.sleep(15)
write("plan", '{"status": 500}')
alerts = watch(prometheus, 85)[-1]
log(cluster.cli("why").stdout), log(verdict_metrics(cluster))
need(all(row["status"] == 200 for row in done), "web to answer 200")
false = alerts.get(("StitchRequestsFail", "web"))
verdict(not false, f"0 of {len(done)} requests at web failed; its alert: {false}")
