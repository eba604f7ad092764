"""A TLS 1.3 connection's first message is taken for a goodbye if it has two bytes.

CONTROL=1: it has twenty.
"""

import socket
import ssl
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, run, verdict, write

APP = """
const fs = require('fs');
const keys = {key: fs.readFileSync('key.pem'), cert: fs.readFileSync('cert.pem')};
require('tls').createServer(keys, link => link.on('data',
  () => setTimeout(() => link.write('an answer'), 20))).listen(8001, '127.0.0.1');
"""
TIMES = 20

rig = Rig()
if LIVE:
    certificate = "-newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test"
    run("openssl", "req", "-x509", *certificate.split()).check_returncode()
    rig.host("shop", ["node", write("shop.js", APP)], 8001)
    context = ssl.create_default_context(cafile="cert.pem")
    for _ in range(TIMES):
        plain = socket.create_connection(("127.0.0.1", 8001))
        with context.wrap_socket(plain, server_hostname="test") as link:
            time.sleep(0.05)
            link.sendall(b"x" * (20 if CONTROL else 2))
            link.recv(99)
found = len(rig.requests())
verdict(found == TIMES, f"{found} of {TIMES} requests are listed")
