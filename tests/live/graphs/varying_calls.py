"""Requests to one asyncio endpoint, whose calls vary, swap calls while several are in hand.

The server passes `traceparent` on, which is the truth. CONTROL=1: each request makes one call.
"""

import http.client
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

APP = """
import asyncio
idle = []
async def call(trace):
    reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", 8002)
    writer.write(b"GET / HTTP/1.1\\r\\nHost: store\\r\\ntraceparent: " + trace + b"\\r\\n\\r\\n")
    await reader.readuntil(b"\\r\\n\\r\\nx")
    idle.append((reader, writer))
async def app(scope, receive, send):
    headers = dict(scope["headers"])
    trace, calls = headers[b"traceparent"], int(headers[b"calls"])
    if calls == 2:
        await asyncio.gather(call(trace), call(trace))
    for _ in range(0 if calls == 2 else calls):
        await call(trace)
    await send({"type": "http.response.start", "status": 204})
    await send({"type": "http.response.body"})
"""
STORE = """require('http')
    .createServer((q, r) => setTimeout(() => r.end('x'), 2 + 6 * Math.random()))
    .listen(8002, '127.0.0.1')"""
CLIENTS, TIMES = 8, 150


def client(seed):
    dice, link = random.Random(seed), http.client.HTTPConnection("127.0.0.1", 8001)
    for number in range(1, TIMES + 1):
        trace = f"00-{1000 * seed + number:032x}-{1:016x}-01"
        calls = 1 if CONTROL else dice.randrange(4)
        get(0, link=link, headers={"traceparent": trace, "calls": str(calls)})
        time.sleep(dice.random() / 100)


write("shop.py", APP)
rig = Rig()
if LIVE:
    rig.host("store", ["node", write("store.js", STORE)], 8002)
    flags = "--port=8001", "--lifespan=off", "--no-access-log"
    rig.host("shop", [sys.executable, "-m", "uvicorn", *flags, "shop:app"], 8001)
    with ThreadPoolExecutor(CLIENTS) as clients:
        list(clients.map(client, range(CLIENTS)))
whole = [r for r in rig.requests() if r["hops"][0]["tier"] == "shop" and not r["doubts"]]
need(len(whole) > CLIENTS * TIMES / 2, f"only {len(whole)} requests are complete")
wrong = sum(any(hop["trace_id"] != r["trace_id"] for hop in r["hops"]) for r in whole)
verdict(wrong <= len(whole) / 50, f"{wrong} of {len(whole)} complete graphs hold another's call")
