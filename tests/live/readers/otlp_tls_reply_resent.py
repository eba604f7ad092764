"""An HTTPS receiver takes the spans and answers 200, with no Content-Length, and closes with no
close_notify, as Python's http.server does. Each span must come once.

CONTROL=1: the same receiver without TLS.
"""

import http.server
import ssl
import time
from collections import Counter

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, await_final, beside, shop, span_ids
from tests.live.support.script import CONTROL, STITCH, err, log, need, run, spawn, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001)
run(
    *"openssl req -x509 -newkey rsa:2048 -nodes -keyout k.pem -out c.pem".split(),
    "-subj",
    "/CN=localhost",
)
bodies = []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response_only(200)
        self.send_header("Content-Type", "application/x-protobuf")
        self.end_headers()


server = http.server.HTTPServer(("127.0.0.1", 4318), Handler)
if not CONTROL:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("c.pem", "k.pem")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
beside(server.serve_forever)
url = "http://localhost:4318" if CONTROL else "https://localhost:4318"
export = spawn(
    [STITCH, "otlp", "--cluster", cluster.addrs, "--follow", "--ca-file=c.pem", "--endpoint", url],
    "otlp",
)
time.sleep(3)
client = Client(8001)
client.steady(10, 30, "/orders")
await_final(cluster)
time.sleep(4)
seen = Counter(span_ids(bodies))
need(seen, "a span")
log(err(export)[-200:])
most = max(seen.values())
verdict(
    most == 1 and len(seen) == len(client.log),
    f"{len(seen)} of {len(client.log)} requests arrived, up to {most} times",
)
