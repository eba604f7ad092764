"""A shop whose every request uses a store or a broker, and then a quiet time."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import get
from tests.live.support.script import ROOT, write

TOOLS, COUNT = ROOT / "build/test-tools", 60
SERVE = """
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        use(int(self.path[2:]))
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
http.server.ThreadingHTTPServer.request_queue_size = 64
http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
"""


def run_shop(rig, source, at_once=4):
    """`source` defines use(number)."""
    rig.host("shop", [sys.executable, write("shop.py", source + SERVE)], 8000)
    for half in range(0, COUNT, COUNT // 2):
        with ThreadPoolExecutor(at_once) as pool:
            list(pool.map(lambda number: get(8000, f"/?{number}"), range(half, half + COUNT // 2)))
        time.sleep(4)


def tiers(request):
    return [hop["tier"] for hop in request["hops"]]
