"""Clients of nginx leave in the middle of a streamed reply. The back end notices at a later write.

No callee may count as a request, and no fault is needed. CONTROL=1: the clients read to the end.
"""

import socket
import sys
import threading
import time
from collections import Counter

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, verdict

COUNT, PAUSE = 30, 0.7
BACK = r"""
import socket, sys, threading, time
def serve(peer):
    with peer:
        try:
            while peer.recv(999):
                peer.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
                for _ in range(4): peer.sendall(b"2\r\nok\r\n"); time.sleep(float(sys.argv[1]))
                peer.sendall(b"0\r\n\r\n")
        except OSError: pass
server = socket.create_server(("127.0.0.1", 9000))
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()
"""


def ask():
    with socket.create_connection(("127.0.0.1", 8000)) as line:
        line.sendall(b"GET /a HTTP/1.1\r\nHost: a\r\n\r\n")
        while not line.recv(999).endswith(b"0\r\n\r\n") and CONTROL:
            pass
        time.sleep(0.1)


rig = Rig()
if LIVE:
    rig.host("back", [sys.executable, "-c", BACK, str(PAUSE)], 9000)
    passing = "proxy_pass http://127.0.0.1:9000; proxy_http_version 1.1; proxy_buffering off;"
    rig.host(
        "gate", rig.nginx("gate", f"server {{ listen 8000; location / {{ {passing} }} }}"), 8000
    )
    for _ in range(COUNT):
        threading.Thread(target=ask).start()
        time.sleep(0.23)
    time.sleep(4 * PAUSE + 1)
found = rig.requests()
shapes = Counter((*(hop["tier"] for hop in each["hops"]), not each["doubts"]) for each in found)
roots = Counter(each["hops"][0]["tier"] for each in found)
need(roots["gate"] == COUNT, f"{roots['gate']} of {COUNT} requests are listed")
verdict(roots["back"] == 0, f"{roots['back']} of {COUNT} callees are requests: {dict(shapes)}")
