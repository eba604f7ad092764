"""With --behind-firewall, a full listen queue delays a connect by 1 s, and its port then recurs.

The slow call must keep its callee. All hosts share one clock. CONTROL=1 leaves the flag out.
"""

import subprocess
import sys
from pathlib import Path

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

BACK = r"""import socket, time
server, rested = socket.create_server(("127.0.2.1", 8002), backlog=8), time.time()
for link, _ in iter(server.accept, None):
    link.recv(999), link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"), link.close()
    if time.time() - rested > 2: time.sleep(0.15); rested = time.time()"""
LOAD = """const http = require('http'), agent = new http.Agent({keepAlive: true});
for (let i = 1; i <= 2000; i++) {
  const headers = {traceparent: `00-${String(i).padStart(32, '0')}-0000000000000001-01`};
  const send = () => http.get({host: '127.0.0.1', port: 8001, agent, headers}, r => r.resume());
  setTimeout(send, 5 * i);
}"""
EDGE = "server { listen 127.0.0.1:8001; location / { proxy_pass http://127.0.2.1:8002; } }"

Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40399")  # Of this namespace.
rig = Rig()
if LIVE:
    flags = ["--name-routes", *([] if CONTROL else ["--behind-firewall=127.0.2.0/24"])]
    rig.host("back", [sys.executable, "-c", BACK], 8002, flags)
    rig.host("edge", rig.nginx("edge", EDGE), 8001, flags)
    subprocess.run(["node", write("load.js", LOAD)], check=True)
found = rig.requests()
slow = sum(request["latency_ns"] > 9e8 for request in found)
need(slow > 20, f"only {slow} connects were repeated")
wrong = sum([hop.get("trace_id") for hop in r["hops"]] != [r.get("trace_id")] * 2 for r in found)
verdict(not wrong, f"{wrong} of {len(found)} graphs are wrong; {slow} were slow")
