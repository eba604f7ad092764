"""The certificate of a callee expires. The verdict must name the handshake, the peer and why."""

import http.client
import http.server
import ssl
import subprocess

from tests.live.support.script import LIVE, listening, until, verdict
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

OPENSSL = """
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \\
  -keyout key -out ca -subj /CN=ca
openssl req -new -key key -subj /CN=localhost -out asked
openssl x509 -req -in asked -CA ca -CAkey key -days 1 -out valid
openssl x509 -req -in asked -CA ca -CAkey key -days -1 -out expired
"""


class Payments(http.server.BaseHTTPRequestHandler):
    def setup(self):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain("expired" if incident() else "valid", "key")
        self.request = context.wrap_socket(self.request, server_side=True)
        super().setup()

    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")


def payments():
    http.server.ThreadingHTTPServer(("127.0.0.1", 24001), Payments).serve_forever()


def app(path):
    context = ssl.create_default_context(cafile="ca")
    context.check_hostname = False
    link = http.client.HTTPSConnection("127.0.0.1", 24001, context=context)
    try:
        link.request("GET", "/charge")
        link.getresponse().read()
    except ssl.SSLError:
        return 500
    finally:
        link.close()


def main(case):
    if LIVE:
        subprocess.run(["sh", "-ec", OPENSSL], check=True, capture_output=True)
        case.service("payments-1", None, payments)
        until(lambda: listening(24001), 60, "payments")
        case.service("app-1", 24000, app)
    case.drive(24000, lambda t: {"/": 15})
    text = case.why()["verdict"]
    verdict("TLS handshakes with payments" in text and "certificate" in text, text)


run(main)
