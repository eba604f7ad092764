"""A worker makes the calls of two requests before it replies, and the later one's endpoint has once
needed no call. That request then has none, with nothing to show that it is a guess.

CONTROL=1: its first request made a call too.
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
def call():
    store.request("GET", "/")
    store.getresponse().read()
links[1].recv(999)
if os.environ.get("CONTROL"):
    call()
links[1].sendall(reply)
while all([link.recv(999) for link in links]):
    for link in links:
        call()
    for link in links:
        link.sendall(reply)
"""
TIMES = 50

rig = Rig()
if LIVE:
    rig.host("store", rig.nginx("store", "server { listen 127.0.0.1:8002; return 200; }"), 8002)
    rig.host("shop", [sys.executable, write("shop.py", APP)], 8001)
    home, cart = (http.client.HTTPConnection("127.0.0.1", 8001) for _ in range(2))
    home.connect()
    cart.request("GET", "/cart")
    cart.getresponse().read()
    for _ in range(TIMES):
        time.sleep(0.02)
        home.request("GET", "/home")
        cart.request("GET", "/cart")
        home.getresponse().read()
        cart.getresponse().read()
found = [r for r in rig.requests() if r.get("endpoint") == "GET /cart"][1:]
need(len(found) == TIMES, f"{len(found)} requests")
wrong = sum(not r["doubts"] and len(r["hops"]) == 1 for r in found)
verdict(wrong <= 2, f"{wrong} of {TIMES} requests with one call are complete with none")
