"""After a calm time nginx sends a large file to a quick client, and closes. Other clients follow.

No download may last longer than its client waited. CONTROL=1: the connection is kept open.
"""

import socket
import time
from pathlib import Path

from tests.live.support.graphs import Rig, ms
from tests.live.support.script import CONTROL, DIR, LIVE, keep, kept, need, verdict

SIZE, PORTS, TURNS = 2_000_000, range(8000, 8008), 3
HEAD = b"GET /big HTTP/1.1\r\nHost: a\r\n" + (b"\r\n" if CONTROL else b"Connection: close\r\n\r\n")

Path("big").write_bytes(bytes(SIZE))
rig, waited, room = Rig(), {}, bytearray(2 * SIZE)
if LIVE:
    for port in PORTS:
        server = f"sendfile on; server {{ listen 127.0.0.1:{port}; root {DIR}; }}"
        rig.host(f"web{port}", rig.nginx(f"web{port}", server), port)
    for _ in range(TURNS):
        time.sleep(5.5)
        for port in PORTS:
            with socket.create_connection(("127.0.0.1", port)) as link:
                began, got = time.monotonic(), 0
                link.sendall(HEAD)
                time.sleep(0.002)
                while got < SIZE:
                    got += (count := link.recv_into(room))
                    need(count, "the download was cut short")
                waited[f"127.0.0.1:{link.getsockname()[1]}"] = (time.monotonic() - began) * 1000
            time.sleep(0.012)
            # One of these takes the memory of that socket.
            others = [socket.create_connection(("127.0.0.1", port)) for _ in range(30)]
            time.sleep(0.15)
            for other in others:
                other.close()
    keep(waited)
waited = kept()
found = [request for request in rig.requests() if request["hops"][0]["client"] in waited]
need(len(found) >= len(waited), "not every download was traced")
slow = sum(ms(request) > waited[request["hops"][0]["client"]] + 8 for request in found)
verdict(
    not slow, f"{slow} of {len(found)} downloads last over 8 ms longer than their client waited"
)
