"""After one reply that streams for 2 s, no later request on that connection is listed.

Nor is a slow upload.

The server is Node.js with its own TLS, so it has no frames. CONTROL=1 sends the same bytes at once.
"""

import http.client
import ssl
import subprocess
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict, write

APP = """
const fs = require('fs'), sleep = ms => new Promise(done => setTimeout(done, ms));
const keys = {key: fs.readFileSync('key.pem'), cert: fs.readFileSync('cert.pem')};
require('https').createServer(keys, async (q, r) => {
  await new Promise(done => q.resume().on('end', done));
  for (let i = 0; q.url == '/stream' && i < 40; i++) {
    r.write('data: word\\n\\n');
    if (!process.env.CONTROL) await sleep(50);
  }
  await sleep(30);
  r.end('hello');
}).listen(8001, '127.0.0.1');
"""
TIMES, UPLOADS = 100, 3


def parts():
    for _ in range(20):
        yield b"x" * 500
        time.sleep(0 if CONTROL else 0.1)


def connect():
    link = http.client.HTTPSConnection("127.0.0.1", 8001, context=ssl._create_unverified_context())
    link.connect()
    return link, f":{link.sock.getsockname()[1]}"


def test(rig):
    if LIVE:
        subprocess.run(
            "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem"
            " -subj /CN=test",
            shell=True,
            check=True,
            capture_output=True,
        )
        rig.host("shop", ["node", write("shop.js", APP)], 8001)
        link, first = connect()
        get(0, "/stream", link=link)
        for _ in range(TIMES):
            time.sleep(0.02)
            assert get(0, "/page", link=link)[0] == 200
        uploaders = []
        for _ in range(UPLOADS):
            link, port = connect()
            uploaders.append(port)
            assert get(0, "/upload", "POST", link=link, body=parts())[0] == 200
        keep([first, uploaders])
    first, uploaders = kept()
    clients = [r["hops"][0]["client"] for r in rig.requests()]
    later = sum(client.endswith(first) for client in clients) - 1
    uploads = sum(any(client.endswith(port) for client in clients) for port in uploaders)
    return (
        later < TIMES or uploads < UPLOADS,
        (
            f"{later} of {TIMES} requests after the stream are listed, "
            f"and {uploads} of {UPLOADS} uploads"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
