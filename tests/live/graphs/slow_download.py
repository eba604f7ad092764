"""nginx sends 300 kB and closes. Its client reads after 70 ms, and other clients follow.

Those downloads must not be listed as quick. CONTROL=1: the connection is kept open.
"""

import random
import socket
import time
from pathlib import Path

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import CONTROL, DIR, LIVE, keep, kept, need, verdict

SIZE, ADDRESS = 300_000, ("127.0.0.1", 8000)
HEAD = b"GET /big HTTP/1.1\r\nHost: a\r\n" + (b"\r\n" if CONTROL else b"Connection: close\r\n\r\n")

Path("big").write_bytes(bytes(SIZE))
rig, clients = Rig(), set()
if LIVE:
    server = f"sendfile on; server {{ listen 127.0.0.1:8000 sndbuf=2m; root {DIR}; }}"
    rig.host("web", rig.nginx("web", server), 8000)
    for _ in range(40):
        with socket.create_connection(ADDRESS) as link:
            link.sendall(HEAD)
            time.sleep(0.07)
            need(len(link.recv(SIZE, socket.MSG_WAITALL)) == SIZE, "the download was cut short")
            link.recv(999)
            clients.add(f"127.0.0.1:{link.getsockname()[1]}")
            time.sleep(0.02 * CONTROL)
        # One of these takes the memory of that socket.
        others = [socket.create_connection(ADDRESS) for _ in range(30)]
        time.sleep(random.uniform(0.1, 0.2))
        for other in others:
            other.close()
    keep(clients)
clients = kept()
found = [request for request in rig.requests() if request["hops"][0]["client"] in clients]
need(len(found) >= len(clients), "not every download was traced")
quick = sum(ms(request) < 35 for request in found)
verdict(quick < 3, f"{quick} of {len(found)} downloads of 70 ms are listed at under half of that")
