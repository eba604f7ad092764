"""Varnish awaits a kept connection through its poller's thread. The time is still the callee's.

CONTROL=1: it keeps no connections, and each fetch awaits its own socket.
"""

import http.client
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import CONTROL, DIR, LIVE, need, verdict, write

APP = """
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def do_GET(self):
        head = b"HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n"
        body = b"%x\\r\\n%s\\r\\n" % (30000, b"x" * 30000) * (8 if self.path == "/large" else 1)
        time.sleep(0.04)
        if self.path == "/paused":
            self.wfile.write(head + body), time.sleep(0.01)
        elif self.path == "/pieces":
            self.wfile.write(head + body), time.sleep(0.0003)
        self.wfile.write((body if self.path[1] == "p" else head + body) + b"0\\r\\n\\r\\n")
http.server.ThreadingHTTPServer(("127.0.0.1", 8002), Handler).serve_forever()
"""
VCL = """vcl 4.1; backend app { .host = "127.0.0.1:8002"; }
sub vcl_recv { return (pass); }
sub vcl_backend_fetch { %s }"""
PATHS = "/whole", "/pieces", "/paused", "/large"
TIMES = 15


def ask(path):
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for _ in range(TIMES):
        get(8001, path, link=link)
        time.sleep(0.02)


rig = Rig()
if LIVE:
    rig.host("app", [sys.executable, "-c", APP], 8002)
    rules = write("cache.vcl", VCL % ('set bereq.http.Connection = "close";' * CONTROL))
    flags = f"-F -j none -T none -n {DIR}/varnish -a 127.0.0.1:8001 -p thread_pool_min=10"
    rig.host("cache", ["/usr/sbin/varnishd", *flags.split(), "-f", rules], 8001)
    get(8001, "/first")
    with ThreadPoolExecutor(len(PATHS)) as clients:
        list(clients.map(ask, PATHS))
found = [one for one in rig.requests() if one["hops"][0]["tier"] == "cache"][-TIMES * len(PATHS) :]
need(len(found) == TIMES * len(PATHS), "not every request was traced")
# The callee sleeps for 40 ms before it writes anything.
short = [one for one in found if one["tiers"].get("app", 0) < 30e6]
print(*map(draw, short), sep="\n")
verdict(not short, f"{len(short)} of {len(found)} requests give the callee too little time")
