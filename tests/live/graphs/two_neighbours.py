"""Two untraced processes take a server's CPU in turn, and each is blamed for its own time.

CONTROL=1: they are traced.
"""

import os
import shutil
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, spawn, verdict

SERVER = """
import http.server, os, time
os.nice(19)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        until = time.thread_time() + float(os.environ.get("WORK", 0.02))
        while time.thread_time() < until: pass
        self.send_response(204), self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
PIN = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
NAMES = "left", "right"
SPIN = "while [ ! -e go ]; do sleep 0.1; done; while :; do :; done"

rig = Rig()
if LIVE:
    for name in NAMES:
        shutil.copy("/bin/sh", name)
    both = "".join(f"./{name} -c '{SPIN}' & " for name in NAMES)
    if not CONTROL:
        spawn([*PIN, "sh", "-c", both + "wait"], "neighbours")
    start = (both if CONTROL else "") + 'exec "$@"'
    rig.host("app", [*PIN, "sh", "-c", start, "sh", sys.executable, "-c", SERVER], 8001)
    open("go", "w").close()
    time.sleep(0.5)
    for _ in range(12):
        get(8001)
found = rig.requests()
need(len(found) == 12, "not every request was traced")
waited = fair = 0
for request in found:
    took = [
        sum(row["ns"] for row in request["blame"] if (row["holder"] or {}).get("thread") == name)
        for name in NAMES
    ]
    # The scheduler may owe the server a whole request's time.
    if sum(took) > globals().get("LEAST_WAIT", 20e6):
        waited += 1
        fair += min(took) > 0.6 * sum(took) / len(NAMES)
need(waited >= 6, "the server hardly waited")
verdict(fair >= waited * 5 // 6, f"{fair} of {waited} share their wait evenly between them")
