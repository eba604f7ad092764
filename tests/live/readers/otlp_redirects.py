"""307s with legal relative Locations must lead where RFC 3986 says. CONTROL=1: only plain ones."""

import http.server
from urllib.parse import urljoin

from tests.live.support.cluster import Cluster
from tests.live.support.plans import Client, await_final, beside, shop
from tests.live.support.script import CONTROL, verdict


cluster = Cluster(1, etcds=0)
shop(cluster, "web-1", "web", 8001)
Client(8001).steady(1, 30, "/orders")
await_final(cluster)
URL, got, wrong = "http://127.0.0.1:4318/v1/traces", [], []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        got.append(self.path)
        self.send_response_only(
            307 if len(got) == 1 else 200 if "http://127.0.0.1:4318" + self.path == want else 404
        )
        self.send_header("Location", location)
        self.send_header("Content-Length", "0")
        self.end_headers()


beside(http.server.HTTPServer(("127.0.0.1", 4318), Handler).serve_forever)
for location in ["/new", "new"] + (
    [] if CONTROL else ["?shard=2", "../v2/traces", "/new#x", "/new?from=http://127.0.0.1/"]
):
    want = urljoin(URL, location).partition("#")[0]
    got.clear()
    if cluster.cli("otlp", "--endpoint", URL).returncode != 0:
        wrong.append((location, got[1:] or "not followed"))
verdict(not wrong, f"Locations that lost their spans, and where they went: {wrong}")
