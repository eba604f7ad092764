"""Clients give up while nginx is too busy to accept, under the collector of 0.2.0. None has failed.

CONTROL=1: the collector is today's.
"""

import os
import signal
import socket
import time
from pathlib import Path

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, STITCH, need, released, verdict

rig = Rig(STITCH if CONTROL else released("1a6a978"))
back_end = socket.create_server(("127.0.0.1", 9000))
proxy = "server { listen 127.0.0.1:8000; location / { proxy_pass http://127.0.0.1:9000; } }"
rig.host("web", [*rig.nginx("web", proxy), "-g", "master_process off;"], 8000)
nginx = int(Path("web.pid").read_text())
os.kill(nginx, signal.SIGSTOP)
for _ in range(20):
    with socket.create_connection(("127.0.0.1", 8000)) as client:
        client.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
        time.sleep(0.03)
os.kill(nginx, signal.SIGCONT)
found = rig.requests()
need(len(found) == 20, f"{len(found)} of 20 requests were traced")
failed = sum(bool(request.get("failed")) for request in found)
verdict(failed == 0, f"{failed} of 20 requests whose client left first are failed")
