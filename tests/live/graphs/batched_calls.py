"""A worker takes two requests and makes both calls before it replies. The first reply gets both.

CONTROL=1: it replies after each call.
"""

import http.client
import sys
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import LIVE, need, verdict, write

APP = """
import http.client, os, socket
listener = socket.create_server(("127.0.0.1", 8001))
store = http.client.HTTPConnection("127.0.0.1", 8002)
links = [listener.accept()[0] for _ in range(2)]
reply = b"HTTP/1.1 204 No Content\\r\\n\\r\\n"
while all([link.recv(999) for link in links]):
    for link in links:
        store.request("GET", "/")
        store.getresponse().read()
        if os.environ.get("CONTROL"):
            link.sendall(reply)
    for link in [] if os.environ.get("CONTROL") else links:
        link.sendall(reply)
"""
TIMES = 50

rig = Rig()
if LIVE:
    rig.host("store", rig.nginx("store", "server { listen 127.0.0.1:8002; return 200; }"), 8002)
    rig.host("shop", [sys.executable, write("shop.py", APP)], 8001)
    links = [http.client.HTTPConnection("127.0.0.1", 8001) for _ in range(2)]
    for _ in range(TIMES):
        for link in links:
            link.request("GET", "/")
        for link in links:
            link.getresponse().read()
        time.sleep(0.02)
found = [r for r in rig.requests() if r["hops"][0]["tier"] == "shop"]
need(len(found) == 2 * TIMES, f"{len(found)} requests")
wrong = sum(len(r["hops"]) != 2 for r in found)
verdict(wrong <= 2, f"{wrong} of {len(found)} requests with one call have none or two")
