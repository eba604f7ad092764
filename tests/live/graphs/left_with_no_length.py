"""A threaded caller reads the head of a streamed reply that has no length, and hangs up.

The back end goes on for 2.5 s. No callee may count as a request. CONTROL=1: the reply has chunks.
"""

import sys
import threading
import time
from collections import Counter

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict

COUNT = 30
HEAD = r"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked" if CONTROL else "HTTP/1.0 200 OK"
BACK = rf"""import socket, threading, time
def serve(peer):
    with peer:
        peer.recv(999), time.sleep(0.02), peer.sendall(b"{HEAD}\r\n\r\n2\r\nok\r\n")
        time.sleep(2.5), peer.sendall(b"0\r\n\r\n")
server = socket.create_server(("127.0.0.1", 8002))
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()"""
FRONT = """import http.server, urllib.request
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        with urllib.request.urlopen("http://127.0.0.1:8002/log") as reply: reply.read(2)
        self.send_response(204), self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8001), Handler).serve_forever()"""

rig = Rig()
if LIVE:
    rig.host("back", [sys.executable, "-c", BACK], 8002)
    rig.host("front", [sys.executable, "-c", FRONT], 8001)
    for _ in range(COUNT):
        threading.Thread(target=get, args=[8001]).start()
        time.sleep(0.1)
    time.sleep(4)
roots = Counter(each["hops"][0]["tier"] for each in rig.requests())
need(roots["front"] == COUNT, f"{roots['front']} of {COUNT} requests are listed")
verdict(roots["back"] == 0, f"{roots['back']} of {COUNT} callees are requests")
