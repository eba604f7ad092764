"""30,000 requests are open at once in a traced nginx, each for 45 s. That is 60,000 sockets, which
is within every size in docs/limits.md. Each must be listed with its true latency, and no window may
count one before the first has ended. CONTROL=1: 18,000 requests. Needs nginx and node, and 20,000
descriptors a process.
"""

import json
import sys
import time

from tests.live.support.yard import (
    CONTROL,
    DIR,
    T0,
    Cluster,
    collect,
    deadline,
    final_past,
    quantile,
    spawn,
    verdict,
    void,
)

deadline(280)
count, hold, ports = 18000 if CONTROL else 30000, 45, [8011, 8012, 8013]
c = Cluster(3, ["--disk", "2G"])
server = f"""require('net').createServer(s => {{ s.on('error', () => {{}}); s.on('data', () => setTimeout(() => s.end('HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\nok'), {hold * 1000})) }})
    .listen(+process.argv[1], '127.0.0.1', 4096)"""  # noqa: E501
for port in ports:
    spawn(["node", "-e", server, port], f"back{port}")
with open(DIR + "/nginx.conf", "w") as file:
    file.write(
        f"""daemon off; user root; worker_processes 6; pid {DIR}/nginx.pid; error_log /dev/null; worker_rlimit_nofile 20000; events {{ worker_connections 19000; }}
        http {{ access_log off; upstream u {{ {"".join(f"server 127.0.0.1:{port};" for port in ports)} }} server {{ listen 127.0.0.1:8001 backlog=4096 reuseport;
        location / {{ proxy_pass http://u; proxy_http_version 1.1; proxy_read_timeout 300s; }} }} }}"""  # noqa: E501
    )
collect(c, "front", ["nginx", "-c", DIR + "/nginx.conf"], "--tier", "front", "--ring-size", "32M")
time.sleep(4)
client = f"""
import socket, sys, time
began, sockets = time.time(), []
for n in range({count // 3}):
    sockets.append(socket.create_connection(("127.0.0.1", 8001), source_address=("127.0.0." + sys.argv[1], 0)))
    sockets[-1].sendall(b"GET /item HTTP/1.1\\r\\nHost: x\\r\\n\\r\\n")
    time.sleep(max(0, began + n * .003 - time.time()))
sys.exit(any(s.recv(200)[9:12] != b"200" for s in sockets))"""  # noqa: E501
began = time.time()
if any(
    [
        p.wait()
        for p in [spawn([sys.executable, "-c", client, 2 + i], f"client{i}") for i in range(3)]
    ]
):
    void("a request failed")
final_past(c, time.time() + 2)
if any(c.json(0, "audit")["lost"].values()):
    void("events were lost")
requests = c.lines(0, f"requests?range={T0:.0f}..now&brief=true", 100)
short = [r for r in requests if r["latency_ns"] < 0.95e9 * hold]
code, body, note, _ = c.ask(0, f"heatmap?range={began:.1f}..{began + hold - 2:.1f}")
early = json.loads(body) if code == 200 else {"requests": 0, "p50_ns": None, "note": None}
verdict(
    (
        len(requests) == count and not short,
        (
            f"{len(requests)} of {count} are listed, {len(short)} of them with"
            f" {quantile([r['latency_ns'] / 1e9 for r in short], .5):.1f} s at the median in place"
            f" of {hold} s, and the doubts {set(tuple(r['doubts']) for r in short)}"
        ),
    ),
    (
        early["requests"] == 0,
        (
            f"before any had ended, final windows count {early['requests']} with a p50 of"
            f" {early['p50_ns']} ns, and the note {early['note'] or note!r}"
        ),
    ),
)
