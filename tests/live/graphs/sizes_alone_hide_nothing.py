"""With --kernel-only, a plain protocol's first two requests have the sizes of a TLS handshake.

They must be listed, in doubt. Real handshakes beside them must not be.
"""

import socket
import ssl
import sys
import time
from collections import Counter

from tests.live.support.graphs import Rig
from tests.live.support.script import LIVE, run, verdict, write

TIMES = 20
SERVER = """import socket, ssl, sys, time
port, context = int(sys.argv[1]), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("cert.pem", "key.pem")
listener = socket.create_server(("127.0.0.1", port))
while True:
    link = listener.accept()[0]
    try:
        with context.wrap_socket(link, server_side=True) if port == 8002 else link as link:
            while link.recv(4096):
                time.sleep(0.005)
                link.sendall(b"r" * 900)
    except OSError: pass"""


def ask(link, *sizes):
    with link:
        for size in sizes:
            time.sleep(0.02)
            link.sendall(b"q" * size)
            link.recv(4096)


rig = Rig()
if LIVE:
    keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
    run("openssl", *keys.split()).check_returncode()
    for tier, port in ("plain", 8001), ("secure", 8002):
        command = [sys.executable, write("server.py", SERVER), str(port)]
        rig.host(tier, command, port, ["--kernel-only"])
    context = ssl.create_default_context(cafile="cert.pem")
    for _ in range(TIMES):
        ask(socket.create_connection(("127.0.0.1", 8001)), 300, 80, 200)
        link = socket.create_connection(("127.0.0.1", 8002))
        ask(context.wrap_socket(link, server_hostname="app"), 200)
rig.requests()
found = Counter(
    (each["hops"][0]["tier"], each["origin"], "may_be_set_up" in each["doubts"])
    for each in rig.ask("requests", "--origin=all")
)
wanted = {("plain", "unknown", True): 2 * TIMES}
wanted |= {(tier, "outside", False): TIMES for tier in ("plain", "secure")}
verdict(found == wanted, f"by tier, origin and doubt: {sorted(found.items())}")
