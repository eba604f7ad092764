"""A Python server loses each request's second call, once it has served requests with one.

CONTROL=1: gunicorn calls with http.client, which does not test its idle connection with poll(), and
uvicorn's first requests make two calls.
"""

import sys
import time

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import CONTROL, LIVE, verdict, write

APP = """
import http.client, os, urllib3
pool = urllib3.HTTPConnectionPool("127.0.0.1", 8002)
link = http.client.HTTPConnection("127.0.0.1", 8002)
def call():
    if os.environ.get("CONTROL"):
        link.request("GET", "/item")
        return link.getresponse().read()
    return pool.request("GET", "/item").data
def app(environ, start):
    for _ in range(1 if environ["PATH_INFO"] == "/one" else 2):
        call()
    start("200 OK", [("Content-Length", "2")])
    return [b"ok"]
"""
ASYNC_APP = """
import asyncio
async def app(scope, receive, send):
    for _ in range(1 if scope["path"] == "/one" else 2):
        reader, writer = await asyncio.open_connection("127.0.0.1", 8002)
        writer.write(b"GET /async HTTP/1.0\\r\\n\\r\\n")
        await reader.read()
        writer.close()
    await send({"type": "http.response.start", "status": 200,
                "headers": [(b"content-length", b"0")]})
    await send({"type": "http.response.body"})
"""
STORE = (
    "require('http').createServer((q, r) => setTimeout(() => r.end('x'), 5)).listen(8002,"
    " '127.0.0.1')"
)


def test(rig):
    if LIVE:
        write("shop.py", APP)
        write("loop.py", ASYNC_APP)
        rig.host("store", ["node", write("store.js", STORE)], 8002)
        rig.host(
            "gunicorn", [sys.executable, "-m", "gunicorn", "-b", "127.0.0.1:8001", "shop:app"], 8001
        )
        rig.host(
            "uvicorn",
            [
                sys.executable,
                "-m",
                "uvicorn",
                "--port",
                "8003",
                "--lifespan",
                "off",
                "--no-access-log",
                "loop:app",
            ],
            8003,
        )
        time.sleep(1)
        first, then = ["/one"] * 100, ["/two", "/one"] * 300
        for port, paths in (8001, first + then), (8003, then + first if CONTROL else first + then):
            for path in paths:  # One at a time.
                assert get(port, path)[0] == 200
                time.sleep(0.002)
    found = rig.requests()
    figures, worst = [], 0
    for tier in "gunicorn", "uvicorn":
        two = [r for r in found if r.get("endpoint") == "GET /two" and r["hops"][0]["tier"] == tier]
        short = [r for r in two if len(r["hops"]) != 3]
        assert len(two) == 300
        print(draw(two[-1]))
        worst = max(worst, len(short))
        figures.append(
            f"{tier}: {len(short)} of 300 with two calls lack one,"
            f" {sum(not r['doubts'] for r in short)} complete"
        )
    return worst > 15, f"1400 requests made, {len(found)} listed; " + "; ".join(figures)


broken, figure = test(Rig())
verdict(not broken, figure)
