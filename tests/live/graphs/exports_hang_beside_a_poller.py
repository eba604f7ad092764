"""Four streamed exports hang in a database, which a task of their loop polls too. All must hang.

CONTROL=1: there is no such task.
"""

import sys
import threading
import time
from contextlib import suppress

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, stop, verdict, write

DB = """require("http").createServer((q, r) => {
  if (!require("fs").existsSync("incident")) setTimeout(() => r.end("ok\\n"), 10);
}).listen(9000)"""
APP = rf"""import asyncio, json
pool, tasks = [], []
async def ask(r, w): w.write(b"GET /q HTTP/1.1\r\nHost: a\r\n\r\n"); await r.readuntil(b"ok\n")
async def poll():
    link = await asyncio.open_connection("127.0.0.1", 9000)
    while not {CONTROL}: await asyncio.sleep(0.05); await ask(*link)
async def asgi(scope, receive, send):
    if scope["type"] != "http": return tasks.append(asyncio.create_task(poll()))
    await send(dict(type="http.response.start", status=200))
    for _ in range(100):
        link = pool.pop() if pool else await asyncio.open_connection("127.0.0.1", 9000)
        await ask(*link); pool.append(link)
        rows = json.dumps([dict(id=i, n=str(i)) for i in range(1000)]).encode()[:4000]
        await send(dict(type="http.response.body", body=rows, more_body=True))
    await send(dict(type="http.response.body"))"""


def client():
    with suppress(Exception):
        while True:
            get(8000, "/export")


write("app.py", APP)
rig = Rig()
if LIVE:
    rig.host("db", rig.plain("db0", ["node", "-e", DB], 9000).pid)
    rig.host("web", rig.plain("web0", [sys.executable, "-m", "uvicorn", "app:asgi"], 8000).pid)
    for _ in range(4):
        threading.Thread(target=client, daemon=True).start()
        time.sleep(0.1)
    time.sleep(14)
    write("incident", "")
    time.sleep(9)
    stop(rig.hosts)
(why,) = rig.ask("why")
verdict(why["hung"] >= 4, f"{why['hung']} of 4 hang: {why['verdict']}")
