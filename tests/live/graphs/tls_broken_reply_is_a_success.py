"""A server breaks off its reply inside TLS. stitch says that the client left, and counts no
failure.

CONTROL=1: the same server and client without TLS. Needs uvicorn, curl and openssl.
"""

import time

from tests.live.support.recorded import (
    CONTROL,
    certificate,
    curl,
    finish,
    host,
    line,
    need,
    verdict,
    write,
)

write(
    "app.py",
    """
import asyncio
async def app(scope, receive, send):
    if scope["type"] != "http":
        return
    await send({"type": "http.response.start", "status": 200, "headers": []})
    await send({"type": "http.response.body", "body": b"row\\n" * 100, "more_body": True})
    await asyncio.sleep(0.02)
    if scope["path"] == "/orders/export":
        raise RuntimeError("the database went away")
    await send({"type": "http.response.body", "body": b""})
""",
)
certificate()
tls = [] if CONTROL else ["--ssl-keyfile=k.pem", "--ssl-certfile=c.pem"]
host("api", ["uvicorn", "--port=8001", "--log-level=critical", *tls, "app:app"], 8001)
base = f"http{'' if CONTROL else 's'}://127.0.0.1:8001"
for _ in range(10):  # The process gets its probes.
    need(curl(f"{base}/health") == (200, 0), "the server does not work")
    time.sleep(0.3)
COUNT = 40
for _ in range(COUNT):
    need(curl(f"{base}/orders/export") == (200, 18), "curl did not see a partial reply")
exports = [r for r in finish() if r.get("endpoint") == "GET /orders/export"]
need(len(exports) == COUNT, f"{len(exports)} exports were listed")
print(line(exports[-1]))
wrong = [r for r in exports if not r.get("failed") and not r["doubts"]]
verdict(
    not wrong,
    f"{COUNT} failed requests",
    (
        f"{sum(bool(r.get('failed')) for r in exports)} failed; {len(wrong)} did not, and have no"
        " doubt"
    ),
)
