"""An asyncio handler blocks its loop in a call with a timeout, and other requests wait unread.

Their wait must lead to that call's server. CONTROL=1: the call has no timeout.
"""

import random
import sys
import threading
import time
from collections import Counter

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

STORE = """import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self): time.sleep(0.2); self.send_response(204); self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8002), Handler).serve_forever()"""
FRONT = rf"""import asyncio, os, urllib.request
async def serve(reader, writer):
    if b"/bad" in await reader.readuntil(b"\r\n\r\n") and os.path.exists("incident"):
        urllib.request.urlopen("http://127.0.0.1:8002/", timeout={None if CONTROL else 5}).read()
    await asyncio.sleep(0.01)
    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"), writer.close()
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 8001)).serve_forever()
asyncio.run(main())"""

rig = Rig()
if LIVE:
    rig.host("store", [sys.executable, "-c", STORE], 8002)
    rig.host("front", [sys.executable, "-c", FRONT], 8001)
    for i in range(800):
        if i == 500:
            write("incident", "")
        threading.Thread(target=get, args=[8001, "/item" if i % 30 else "/bad"]).start()
        time.sleep(random.expovariate(50))
held = [r for r in rig.requests() if r.get("endpoint") == "GET /item" and r["latency_ns"] > 4e7]
need(len(held) > 30, f"only {len(held)} requests were held")
blame = Counter()
for request in held:
    for row in request["blame"]:
        blame[f"{row['tier']}/{row['kind']}"] += row["ns"]
shares = {row: round(100 * ns / blame.total()) for row, ns in blame.most_common(3)}
answer = rig.ask("why", "--endpoint=GET /item")[0]["verdict"]
verdict(shares.get("store/sleep", 0) > 60, f"{shares}. `why` says: {answer}")
