"""With --behind-firewall, a slow request loses its callee once its client port is used again.

CONTROL=1 leaves the flag out.
"""

import http.client
import json
import sys
import threading
import time
from itertools import pairwise

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LAB, LIVE, keep, kept, run, verdict

RATE = 1000
SLOW = """
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self): time.sleep(4); self.send_response(204); self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8003), Handler).serve_forever()
"""
EDGE = """server { listen 127.0.0.1:8001; keepalive_requests 999999;
    location / { proxy_pass http://127.0.2.1:8002; }
    location /report { auth_request /check; proxy_pass http://127.0.0.1:8003; } }"""

rig = Rig()
if LIVE:
    flags = ["--name-routes", *([] if CONTROL else ["--behind-firewall=127.0.2.0/24"])]
    rig.plain("slow", [sys.executable, "-c", SLOW], 8003)
    rig.host(
        "auth", rig.nginx("auth", "server { listen 127.0.2.1:8002; return 204; }"), 8002, flags
    )
    rig.host("edge", rig.nginx("edge", EDGE), 8001, flags)
    link, began, slow = http.client.HTTPConnection("127.0.0.1", 8001), time.time(), []
    refused = []  # With so few ports, nginx may find none free, and then calls nobody.

    def ask(i, path, link=None):
        headers = {"traceparent": f"00-{i + 1:032x}-{1:016x}-01"}
        if get(8001, path, link=link, headers=headers)[0] >= 500:
            refused.append(f"{i + 1:032x}")

    for i in range(12 * RATE):
        if i % 50 == 0 and i < 8 * RATE:
            slow.append(threading.Thread(target=ask, args=[i, "/report"]))
            slow[-1].start()
        else:
            ask(i, "/pay", link)
        time.sleep(max(0, began + i / RATE - time.time()))
    for each in slow:
        each.join()
    keep((len(slow), refused))
found = rig.requests()
slow, refused = kept()
wrong = [
    r
    for r in found
    if [hop.get("trace_id") for hop in r["hops"]]
    != [r.get("trace_id")] * (1 if r.get("trace_id") in refused else 2)
]
unmarked = sum(not request["doubts"] for request in wrong)
# A busy machine makes calls in bursts, in which a port can recur sooner than links' times resolve.
hops = map(json.loads, run(LAB, "links", "recordings").stdout.splitlines())
callees = sorted((hop["client"], hop["start_mono_ns"]) for hop in hops if hop["host"] == "auth-1")
rivals = [
    start
    for (client, first), (next_client, second) in pairwise(callees)
    if client == next_client and second - first < 3e6
    for start in (first, second)
]
unexcused = sum(
    not any(root["start_mono_ns"] <= start <= root["end_mono_ns"] for start in rivals)
    for root in (request["hops"][0] for request in wrong)
)
verdict(
    not unmarked and not unexcused and len(wrong) <= globals().get("MAY_BE_WRONG", 0) * len(found),
    f"{len(wrong)} of {len(found)} graphs are wrong, {unmarked} as complete and {unexcused} with "
    f"no rival; {sum(bool(each['doubts']) for each in found)} are doubted; {slow} were slow",
)
