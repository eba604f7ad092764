"""A plain protocol's first exchange, and its second request, have the sizes of a TLS handshake.

CONTROL=1: the second request is one byte longer.
"""

import socket
import sys
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, verdict, write

CONNECTIONS, SIZES = 20, (300, 81 if CONTROL else 80, 200)
SERVER = """import socket, time
listener = socket.create_server(("127.0.0.1", 8001))
while True:
    with listener.accept()[0] as link:
        while link.recv(4096):
            time.sleep(0.005)
            link.sendall(b"r" * 900)"""

rig = Rig()
if LIVE:
    rig.host("store", [sys.executable, write("store.py", SERVER)], 8001)
    for _ in range(CONNECTIONS):
        with socket.create_connection(("127.0.0.1", 8001)) as link:
            for size in SIZES:
                link.sendall(b"q" * size)
                link.recv(4096)
                time.sleep(0.005)
made, listed = CONNECTIONS * len(SIZES), len(rig.requests())
verdict(listed == made, f"{listed} of {made} requests are listed")
