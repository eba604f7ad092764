"""A goodbye in an unknown protocol is a call with no reply, if its server is 30 ms late to read it.

CONTROL=1: the client only closes.
"""

import http.client
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, verdict, write

STORE = """
import socket, time
listener = socket.create_server(("127.0.0.1", 8002))
while True:
    with listener.accept()[0] as link:
        link.recv(99)
        link.sendall(b"an answer")
        end = time.monotonic() + 0.03
        while time.monotonic() < end:
            pass
        while link.recv(99):
            pass
"""
SHOP = """
import os, socket, time
link = socket.create_server(("127.0.0.1", 8001)).accept()[0]
while link.recv(999):
    with socket.create_connection(("127.0.0.1", 8002)) as store:
        store.sendall(b"a question")
        store.recv(99)
        if not os.environ.get("CONTROL"):
            store.sendall(b"bye")
    time.sleep(0.05)
    link.sendall(b"HTTP/1.1 204 No Content\\r\\n\\r\\n")
"""
TIMES = 30

rig = Rig()
if LIVE:
    rig.host("store", [sys.executable, write("store.py", STORE)], 8002)
    rig.host("shop", [sys.executable, write("shop.py", SHOP)], 8001)
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for _ in range(TIMES):
        get(0, link=link)
        time.sleep(0.1)
found = rig.requests()
exact = sum(len(r["hops"]) == 2 and not r["doubts"] for r in found)
verdict(exact == len(found) == TIMES, f"{exact} of {len(found)} graphs have their one callee")
