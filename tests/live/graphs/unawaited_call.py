"""A call that nobody awaits is blamed for the time in which its request slept on a timer.

CONTROL=1 leaves that call out. The client's latency is the same.
"""

from tests.live.support.graphs import Rig, draw, get, median
from tests.live.support.script import LIVE, keep, kept, verdict, write

APP = """
const http = require('http');
http.createServer((q, r) => {
  if (!process.env.CONTROL) http.get('http://127.0.0.1:8002/note', x => x.resume());
  setTimeout(() => r.end('ok'), 100);
}).listen(8001, '127.0.0.1');
"""
AUDIT = (
    "require('http').createServer((q, r) => setTimeout(() => r.end('x'), 80)).listen(8002,"
    " '127.0.0.1')"
)
TIMES = 50


def test(rig):
    if LIVE:
        rig.host("audit", ["node", write("audit.js", AUDIT)], 8002)
        rig.host("shop", ["node", write("shop.js", APP)], 8001)
        took = [get(8001)[1] for _ in range(TIMES)]
        keep(took)
    took = kept()
    found = [r for r in rig.requests() if r["hops"][0]["tier"] == "shop"]
    assert len(found) == TIMES
    print(draw(found[-1]))
    share = (
        100 * sum(r["tiers"].get("audit", 0) for r in found) / sum(r["latency_ns"] for r in found)
    )
    return (
        share > 2,
        f"the client saw {median(took):.1f} ms; {share:.0f}% of the time is blamed on audit",
    )


broken, figure = test(Rig())
verdict(not broken, figure)
