"""The last request on a TLS connection is `complete`, and lasts until its client closes.

Python's client sends 10 KB, asks once more, works for 70 ms and closes, as ever with no
close_notify. CONTROL=1: it sends 1 KB. Needs Node.js and openssl.
"""

import http.client
import ssl
import time
from statistics import median

from tests.live.support.recorded import (
    CONTROL,
    certificate,
    curl,
    finish,
    host,
    line,
    need,
    now,
    verdict,
    write,
)

write(
    "app.js",
    """const read = require("fs").readFileSync;
require("https").createServer({key: read("k.pem"), cert: read("c.pem")}, (request, reply) => {
  request.resume().on("end", () => reply.end("ok"));
}).listen(8001, "127.0.0.1");""",
)
certificate()
host("api", ["node", "app.js"], 8001)
for _ in range(10):  # The process gets its probes.
    need(curl("https://127.0.0.1:8001/health") == (200, 0), "the server does not work")
    time.sleep(0.3)
seen = []
for _ in range(40):
    link = http.client.HTTPSConnection("127.0.0.1", 8001, context=ssl._create_unverified_context())
    link.request("POST", "/files", b"x" * (1000 if CONTROL else 10_000))
    link.getresponse().read()
    began = now()
    link.request("GET", "/orders")
    link.getresponse().read()
    seen.append((now() - began) / 1e6)
    time.sleep(0.07)
    link.close()
orders = [r for r in finish() if r.get("endpoint") == "GET /orders"]
need(len(orders) == 40 and median(seen) < 20, f"{len(orders)} were listed, after {median(seen)} ms")
print(line(orders[-1]))
told = median(r["latency_ns"] / 1e6 for r in orders)
verdict(
    told < median(seen) + 5,
    f"a median of {median(seen):.1f} ms, as the client saw",
    f"{told:.1f} ms",
)
