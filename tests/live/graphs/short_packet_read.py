"""After a read that drops a packet's end on a Unix socket, calls lose their callees.

CONTROL=1 reads whole packets.
"""

import http.client
import os
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, need, until, verdict, write

STORE = """
import os, socket
listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
listener.bind("store.sock")
listener.listen()
link = listener.accept()[0]
while link.recv(100 if os.environ.get("CONTROL") else 10):
    link.send(b"an answer")
"""
SHOP = """
import socket
store = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
store.connect("store.sock")
link = socket.create_server(("127.0.0.1", 8001)).accept()[0]
while link.recv(999):
    store.send(bytes(100))
    store.recv(99)
    link.sendall(b"HTTP/1.1 204 No Content\\r\\n\\r\\n")
"""
TIMES = 50

rig = Rig()
if LIVE:
    rig.host("store", [sys.executable, write("store.py", STORE)])
    until(lambda: os.path.exists("store.sock"), 30, "the store")
    rig.host("shop", [sys.executable, write("shop.py", SHOP)], 8001)
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for _ in range(TIMES):
        get(0, link=link)
        time.sleep(0.02)
found = [r for r in rig.requests() if r["hops"][0]["tier"] == "shop"]
need(len(found) == TIMES, f"{len(found)} requests")
exact = sum(len(r["hops"]) == 2 and not r["doubts"] for r in found)
verdict(exact == TIMES, f"{exact} of {TIMES} graphs have their one callee")
