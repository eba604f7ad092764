"""Servers that go on for 1.5 s after each reply are callees, and must not count as requests.

One speaks HTTP, and the other an unknown protocol. CONTROL=1: they read again at once.
"""

import sys
import time
from collections import Counter

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict

BACK = r"""
import socket, sys, threading, time
def serve(link):
    http = link.recv(999).startswith(b"GET")
    link.sendall(b"HTTP/1.1 204 OK\r\n\r\n" if http else b"\x01done")
    time.sleep(float(sys.argv[2]))
    link.recv(1)
server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    threading.Thread(target=serve, args=(server.accept()[0],)).start()
"""
APP = r"""
import http.server, socket
ASK = {8011: b"GET / HTTP/1.1\r\nHost: x\r\n\r\n", 8012: b"\x01\x02what is it"}
kept = []
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        port = int(self.path[1:])
        kept.append(socket.create_connection(("127.0.0.1", port)))
        kept[-1].sendall(ASK[port]), kept[-1].recv(99)
        self.send_response(204), self.end_headers()
http.server.HTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""

rig = Rig()
if LIVE:
    for tier, port in ("http", 8011), ("unknown", 8012):
        rig.host(tier, [sys.executable, "-c", BACK, port, 0 if CONTROL else 1.5], port)
    rig.host("app", [sys.executable, "-c", APP], 8001)
    for _ in range(20):
        get(8001, "/8011"), get(8001, "/8012")
        time.sleep(0.1)
    time.sleep(3)
graphs = Counter(" > ".join(hop["tier"] for hop in request["hops"]) for request in rig.requests())
verdict(graphs == {"app > http": 20, "app > unknown": 20}, f"the graphs are {dict(graphs)}")
