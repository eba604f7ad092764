"""A reply with neither a length nor chunks lasts until the close that its client waits for.

CONTROL=1: it has a length, so the client does not wait.
"""

import sys
import time

from tests.live.support.graphs import Rig, get, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, need, verdict

APP = """import socket, sys, time
server = socket.create_server(("127.0.0.1", 8005))
while True:
    with server.accept()[0] as peer:
        peer.recv(999)
        peer.send(f"HTTP/1.0 200 OK\\r\\n{sys.argv[1]}\\r\\nok".encode())
        time.sleep(0.5)
"""

rig = Rig()
if LIVE:
    rig.host("app", [sys.executable, "-c", APP, "Content-Length: 2\r\n" if CONTROL else ""], 8005)
    waited = []
    for _ in range(3):
        waited.append(get(8005)[1])
        time.sleep(0.7)
    keep(waited)
waited = kept()
found = rig.requests()
need(len(found) == 3, "not every request was traced")
listed, true = median(map(ms, found)), median(waited)
verdict(abs(listed - true) < 100, f"requests of {true:.0f} ms are listed as {listed:.0f} ms")
