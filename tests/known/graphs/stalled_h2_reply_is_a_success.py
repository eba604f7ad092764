"""Over HTTP/2, nginx passes on 40,000 of a reply's 50,000 bytes. curl gives up after 1.8 s.

support.md: a request fails if "any client leaves a reply that has stalled for a second, and that
has a length or waits for a call".

CONTROL=1: the reply has 15,000 bytes, of which 5,000 come.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, median, ms
from tests.live.support.script import CONTROL, log, need, run, verdict, write

COUNT, LENGTH = 8, 15_000 if CONTROL else 50_000
APP = f"""require("http").createServer((request, reply) => {{
  reply.writeHead(200, {{"content-length": {LENGTH}, "content-type": "text/html"}});
  reply.write("x".repeat({LENGTH - 10_000}));
}}).listen(9000, "127.0.0.1");"""
NGINX = """server { listen 127.0.0.1:8000 http2;
  location / { proxy_pass http://127.0.0.1:9000; proxy_buffering off; } }"""


def ask(_):
    return run("curl", "-s", "-m1.8", "--http2-prior-knowledge", "http://127.0.0.1:8000/orders")


rig = Rig()
rig.plain("app", ["node", write("app.js", APP)], 9000)
rig.host("web", rig.nginx("web", NGINX), 8000)
with ThreadPoolExecutor(2) as pool:
    for done in pool.map(ask, range(COUNT)):
        need(done.returncode == 28 and done.stdout, "curl did not time out inside the reply")
rows = rig.requests()
need(len(rows) == COUNT, f"{len(rows)} requests are listed")
log(draw(rows[-1]))
failed = sum(bool(row.get("failed")) for row in rows)
verdict(
    failed == COUNT, f"{failed} of {COUNT} failed; the median is {median(map(ms, rows)):.0f} ms"
)
