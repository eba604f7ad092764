"""A call that nobody awaits is still out when its request's timer fires, or its client leaves.

CONTROL=1: the requests do await it, and it is to blame.
"""

import socket
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict, write

APP = """
const http = require('http'), fs = require('fs');
http.createServer((q, r) => {
  const end = () => r.writableEnded || r.end('ok');
  const awaits = process.env.CONTROL, stuck = fs.existsSync('stuck');
  http.get('http://127.0.0.1:8002' + q.url, x => x.resume().on('end', () => awaits && end()));
  if (q.url == '/timer') setTimeout(end, 150);
  else if (!stuck && !awaits) end();
}).listen(8001, '127.0.0.1');
"""
AUDIT = """
require('http').createServer((q, r) => setTimeout(() => r.end('x'),
  require('fs').existsSync('slow') ? 400 : 50)).listen(8002, '127.0.0.1')"""
TIMES = 10


def leave(path, seconds):
    with socket.create_connection(("127.0.0.1", 8001)) as client:
        client.sendall(b"GET %s HTTP/1.1\r\nHost: shop\r\n\r\n" % path)
        time.sleep(seconds)


def blamed(requests):
    """The part of their time that is not the shop's own."""
    own = sum(each["tiers"].get("shop", 0) for each in requests)
    return 1 - own / sum(each["latency_ns"] for each in requests)


rig = Rig()
if LIVE:
    rig.host("audit", ["node", write("audit.js", AUDIT)], 8002)
    rig.host("shop", ["node", write("shop.js", APP)], 8001)
    for path in ["/timer"] * TIMES + ["/at-once"] * TIMES:
        get(8001, path)
        time.sleep(0.1)
    write("slow", "")
    write("stuck", "")
    for step in (
        lambda: get(8001, "/timer"),
        lambda: leave(b"/timer", 0.1),
        lambda: leave(b"/at-once", 0.2),
    ):
        for _ in range(TIMES):
            step()
            time.sleep(0.4)
found = [each for each in rig.requests() if each["hops"][0]["tier"] == "shop"]
assert len(found) == 5 * TIMES, len(found)
found.sort(key=lambda each: each["start_ns"])
parts = [blamed(found[step * TIMES : (step + 1) * TIMES]) for step in (2, 3, 4)]
verdict(
    min(parts) > 0.8 if CONTROL else max(parts) < 0.02,
    "the call has {:.0%} when the timer fires, {:.0%} when the client leaves before that, and"
    " {:.0%} where there is no timer".format(*parts),
)
