"""With --behind-firewall, callers give up while a server works off a backlog of 24 s.

Its late hops must not be requests. CONTROL=1 leaves the flag out.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict

REQUESTS = 8
BACK = """import socket, time
for link, _ in iter(socket.create_server(("127.0.2.1", 8002)).accept, None):
    link.recv(999), time.sleep(3)
    link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"), link.close()"""
EDGE = """server { listen 127.0.0.1:8001;
    location / { proxy_pass http://127.0.2.1:8002; proxy_read_timeout 1s; } }"""

rig = Rig()
if LIVE:
    flags = [] if CONTROL else ["--behind-firewall=127.0.2.0/24"]
    rig.host("back", [sys.executable, "-c", BACK], 8002, flags)
    rig.host("edge", rig.nginx("edge", EDGE), 8001, flags)
    with ThreadPoolExecutor(REQUESTS) as pool:
        for _ in range(REQUESTS):
            pool.submit(get, 8001)
            time.sleep(0.03)
    time.sleep(3 * REQUESTS)
entries = [request["hops"][0]["tier"] for request in rig.requests()]
need(entries.count("edge") == REQUESTS, "not every request was traced")
verdict(len(entries) == REQUESTS, f"{len(entries)} requests are listed for {REQUESTS}")
