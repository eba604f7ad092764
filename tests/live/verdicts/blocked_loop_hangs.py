"""An asyncio handler blocks its loop in a call to a store that hangs. Other handlers have calls out
to a sound database, which must not be named. CONTROL=1: they make no such calls.
"""

import sys
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

FRONT = rf"""import asyncio, urllib.request
pool = []
async def db():
    if {CONTROL}: return await asyncio.sleep(.05)
    r, w = pool.pop() if pool else await asyncio.open_connection("127.0.0.1", 24001)
    w.write(b"GET /q HTTP/1.1\r\nHost: a\r\n\r\n"); await r.readuntil(b"ok\n"); pool.append((r, w))
async def serve(reader, writer):
    while True:
        if b"/bad" in await reader.readuntil(b"\r\n\r\n"):
            urllib.request.urlopen("http://127.0.0.1:24002/", timeout=300).read()
        else: await db()
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", 24000)).serve_forever()
asyncio.run(main())"""


def db(path):
    time.sleep(0.05)


def store(path):
    time.sleep(600 * incident())


def main(case):
    case.service("db-1", 24001, db)
    case.service("store-1", 24002, store)
    case.trace("front-1", [sys.executable, "-c", FRONT], 24000)
    case.drive(24000, lambda t: {"/item": 60, "/bad": 3})
    case.judge("store-1 hangs", lambda cause: cause["tier"] == "store", least=0, phrases=False)


run(main, live=True)
