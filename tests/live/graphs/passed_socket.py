"""Requests vanish if one process reads them and passes the socket to another, which takes over 100
ms.

That is how Node.js clusters keep a client with one worker. CONTROL=1 passes the socket before any
byte is read.
"""

import time

from tests.live.support.graphs import Rig, get, ms
from tests.live.support.script import LIVE, verdict, write

APP = """
const cluster = require('cluster'), net = require('net'), http = require('http');
const early = !!process.env.CONTROL;
if (cluster.isPrimary) {
  const worker = cluster.fork();
  net.createServer({pauseOnConnect: early}, socket => early ? worker.send('', socket)
    : socket.once('data', head => worker.send(head.toString('latin1'), socket.pause())))
    .listen(8001, '127.0.0.1');
} else {
  const server = http.createServer(
    (q, r) => setTimeout(() => r.end('ok'), q.url == '/slow' ? 400 : 5));
  process.on('message', (head, socket) => {
    server.emit('connection', socket);
    if (head) socket.emit('data', Buffer.from(head, 'latin1'));
    socket.resume();
  });
}
"""
TIMES = 20


def test(rig):
    if LIVE:
        rig.host("shop", ["node", write("shop.js", APP)], 8001)
        time.sleep(1)
        for path in ["/fast", "/slow"] * TIMES:
            assert get(8001, path)[0] == 200
    found = rig.requests()
    fast = sum(r.get("endpoint") == "GET /fast" for r in found)
    slow = sum(r.get("endpoint") == "GET /slow" and ms(r) > 390 for r in found)
    return (fast, slow) != (
        TIMES,
        TIMES,
    ), f"{fast} of {TIMES} fast requests and {slow} of {TIMES} slow ones are listed"


broken, figure = test(Rig())
verdict(not broken, figure)
