"""A Node.js primary reads requests and passes their sockets to a worker, where some hang.

Those are hangs, and one that is answered after 65 s lasts that long. Those that it drops are none.
"""

import contextlib
import socket
import threading
import time

from tests.live.support.graphs import Rig, get, ms
from tests.live.support.script import LIVE, verdict, write

APP = """
const cluster = require('cluster'), net = require('net'), http = require('http');
if (cluster.isPrimary) {
  const worker = cluster.fork();
  net.createServer(socket => socket.once('data', head => head.includes('/drop')
    ? setTimeout(() => socket.destroy(), 200)
    : worker.send(head.toString('latin1'), socket.pause()))).listen(8001, '127.0.0.1');
} else {
  const server = http.createServer(
    (q, r) => setTimeout(() => r.end('ok'), q.url == '/fast' ? 5 : 65000));
  process.on('message', (head, socket) => {
    server.emit('connection', socket);
    socket.emit('data', Buffer.from(head, 'latin1'));
    socket.resume();
  });
}
"""


def ask(path, patience):
    with socket.create_connection(("127.0.0.1", 8001), patience) as link:
        link.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        with contextlib.suppress(TimeoutError):
            link.recv(999)


rig = Rig()
if LIVE:
    rig.host("shop", ["node", write("shop.js", APP)], 8001)
    time.sleep(1)
    plan = {100: ("/slow", 90), 101: ("/slow", 90), 102: ("/left", 20), 103: ("/drop", 90)}
    for turn in range(1500):
        if turn in plan:
            threading.Thread(target=ask, args=plan[turn]).start()
        if turn < 400:
            assert get(8001, "/fast")[0] == 200
        time.sleep(0.047)
found = rig.requests()
seen = sorted((r["endpoint"], round(ms(r) / 1000)) for r in found if ms(r) > 3000)
start = found[0]["start_ns"] / 1e9
(why,) = rig.ask("why", f"--range={start + 12}..{start + 16}")
verdict(
    why["hung"] == 3 and seen[1:] == 2 * [("GET /slow", 65)] and 19 <= seen[0][1] <= 22,
    f"{why['hung']} of 3 hang; the slow requests are {seen}",
)
