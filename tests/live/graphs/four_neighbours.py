"""Four untraced processes take a server's CPU in turn, and each is blamed for its own time.

A second recorder, of which the server's knows nothing, tells when each of them really ran.
"""

import os
import shutil
import sys
import time
from collections import Counter

from tests.collector.tracing import Recorder
from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, keep, kept, need, spawn, verdict

SERVER = """
import http.server, os, time
os.nice(19)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        until = time.thread_time() + 0.02
        while time.thread_time() < until: pass
        self.send_response(204), self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
PIN = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
NAMES = "north", "south", "east", "west"
SPIN = "while [ ! -e go ]; do sleep 0.1; done; while :; do :; done"


def runs_in(trace):
    began = {}
    for event in trace.events:
        name = (event["thread"] or {}).get("name")
        if event["type"] == "switch_in":
            began[name] = event["time"]
        elif event["type"] == "switch_out" and name in began and name in NAMES:
            yield name, began.pop(name), event["time"]


rig = Rig()
if LIVE:
    for name in NAMES:
        shutil.copy("/bin/sh", name)
    each = "".join(f"./{name} -c '{SPIN}' & " for name in NAMES)
    neighbours = spawn([*PIN, "sh", "-c", each + "wait"], "neighbours")
    rig.host("app", [*PIN, sys.executable, "-c", SERVER], 8001)
    with Recorder(os.path.abspath("truth.stitch"), "--pid", neighbours.pid) as recorder:
        time.sleep(0.5)
        open("go", "w").close()
        time.sleep(0.5)
        for _ in range(12):
            get(8001)
    keep(list(runs_in(recorder.trace)))
found = rig.requests()
need(len(found) == 12, "not every request was traced")
worst = []
for request in found:
    (hop,) = request["hops"]
    errors = Counter()
    for name, begin, end in kept():
        errors[name] += max(min(end, hop["end_mono_ns"]) - max(begin, hop["start_mono_ns"]), 0)
    truly = errors.total()
    for row in request["blame"]:
        errors[(row["holder"] or {}).get("thread")] -= row["ns"]
    if truly > 20e6:
        worst.append(sum(abs(errors[name]) for name in NAMES) / truly)
need(len(worst) >= 6, "the server hardly waited")
verdict(max(worst) < 0.1, f"in one request, {100 * max(worst):.1f}% of their time is misplaced")
