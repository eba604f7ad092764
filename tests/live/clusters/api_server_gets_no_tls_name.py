"""`stitch chart grow` calls a mock API server that, like a proxy which routes by name, refuses a
TLS handshake with no name.

CONTROL=1: the mock takes any handshake.
"""

import os
import socket
import ssl
import threading

from lab.rig.programs import STITCH
from tests.live.support.recorded import CONTROL, need, run, verdict, write

os.mkdir("account")
write("account/token", "made-up")
write("account/namespace", "stitch")
made = (
    "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out account/ca.crt -subj /CN=localhost"
    " -addext subjectAltName=DNS:localhost"
)
need(run("openssl", *made.split()).returncode == 0, "openssl")
names, served = [], []
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("account/ca.crt", "key.pem")
context.sni_callback = lambda _, name, __: names.append(name) or (
    None if name or CONTROL else ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME
)
listener = socket.create_server(("localhost", 8443))


def mock():
    while True:
        try:
            with context.wrap_socket(listener.accept()[0], server_side=True) as link:
                served.append(link.recv(9999))
                link.send(b'HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\n{"items":[]}')
        except OSError:
            pass


threading.Thread(target=mock, daemon=True).start()
need(
    "items" in run("curl", "-s", "--cacert", "account/ca.crt", "https://localhost:8443/").stdout,
    "curl failed too",
)
done = run(
    STITCH,
    *"chart grow --release r --component stitcher --gib 2".split(),
    *"--api localhost:8443 --account account".split(),
)
verdict(
    done.returncode == 0 and len(served) > 1,
    "the call succeeds, as curl's does",
    f"exit code {done.returncode}, names {set(names[1:])}, {done.stderr.strip()[-200:]}",
)
