"""Each request of an asyncio server leaves a task behind, and they come as steadily as a poller's
calls do. The task calls at once, or after a sleep, in the middle of that request or the next.
"""

import http.client
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, log, need, verdict, write

APP = """import asyncio, sys
port, pause, tasks = int(sys.argv[1]), float(sys.argv[2]), set()
async def call(path, pause=0):
    if pause: await asyncio.sleep(pause)
    reader, writer = await asyncio.open_connection("127.0.0.1", 8000)
    writer.write(b"GET %s HTTP/1.1\\r\\nHost: store\\r\\n\\r\\n" % path)
    await reader.read(999)
    writer.close()
async def serve(reader, writer):
    while await reader.read(999):
        tasks.add(task := asyncio.create_task(call(b"/events", pause)))
        task.add_done_callback(tasks.discard)
        await call(b"/orders")
        await asyncio.sleep(0.02)
        writer.write(b"HTTP/1.1 204 No Content\\r\\n\\r\\n")
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()
asyncio.run(main())
"""
PACE, TIMES = 0.05, 150
TIERS = {"prompt": (8001, 0), "soon": (8002, 0.005), "late": (8003, PACE + 0.005)}


def is_wrong(request):
    root, *callees = request["hops"]
    made = sorted(hop["endpoint"] for hop in callees if hop["start_mono_ns"] < root["end_mono_ns"])
    return made != ["GET /events"] * (root["tier"] != "late") + ["GET /orders"]


rig = Rig()
if LIVE:
    rig.host("store", rig.nginx("store", "server { listen 127.0.0.1:8000; return 204; }"), 8000)
    for tier, (port, pause) in TIERS.items():
        rig.host(tier, [sys.executable, write("app.py", APP), str(port), str(pause)], port)
        link, began = http.client.HTTPConnection("127.0.0.1", port), time.monotonic()
        for number in range(TIMES):
            time.sleep(max(0, began + number * PACE - time.monotonic()))
            get(port, link=link)
found = [each for each in rig.requests() if each["hops"][0]["tier"] in TIERS]
need(len(found) == len(TIERS) * TIMES, f"{len(found)} requests")
for tier in TIERS:
    own = [each for each in found if each["hops"][0]["tier"] == tier]
    log(tier, "".join("Xx.?"[2 * (not is_wrong(each)) + bool(each["doubts"])] for each in own))
wrong = sum(is_wrong(each) and not each["doubts"] for each in found)
verdict(not wrong, f"{wrong} of {len(found)} requests have the wrong calls and no doubt")
