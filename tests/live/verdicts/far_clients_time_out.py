"""A server slows down, and its far TLS clients time out with a FIN and no goodbye.

Only the resets that follow tell that from a half-close. Each of them has failed.
"""

import ssl
import sys
import threading
import time
from contextlib import suppress

from tests.live.support.closings import dial
from tests.live.support.far_path import FAR, open_far_path
from tests.live.support.graphs import Rig, ms
from tests.live.support.script import LIVE, run, verdict, write

SERVER = """import socket, ssl, threading, time
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("cert.pem", "key.pem")
def serve(link):
    try:
        with context.wrap_socket(link, server_side=True) as link:
            time.sleep(0.6 if b"Slow: 1" in link.recv(999) else 0.002)
            link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
            link.unwrap()
    except OSError: pass
listener = socket.create_server(("", 8001))
while True: threading.Thread(target=serve, args=[listener.accept()[0]]).start()"""


def ask(slow):
    with suppress(TimeoutError, ssl.SSLError), dial(FAR, 8000, 1) as link:
        link.sendall(b"GET / HTTP/1.1\r\nSlow: %d\r\n\r\n" % slow)
        link.settimeout(0.3 if slow else 5)
        link.recv(999)


rig = Rig()
if LIVE:
    keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
    run("openssl", *keys.split()).check_returncode()
    open_far_path()
    rig.host("app", [sys.executable, write("app.py", SERVER)], 8001)
    for number in range(600):
        threading.Thread(target=ask, args=[number >= 450]).start()
        time.sleep(0.04)
    time.sleep(1)
slow = [each for each in rig.requests() if ms(each) >= 600]
(why,) = rig.ask("why")
fine = sum(not each.get("failed") for each in slow)
verdict(
    len(slow) >= 150 and not fine and why["state"] in ("rise", "failures"),
    f"{fine} of {len(slow)} time-outs are no failures, and the state is {why['state']}",
)
