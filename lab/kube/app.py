"""usage: app.py store|front|load|tls   In a pod: `load` calls `front`, which calls `store`.

The servers log each request under /logs. /slow?SECONDS sets how long `store` sleeps.
"""

import http.client
import http.server
import os
import signal
import socket
import ssl
import sys
import threading
import time

LINGER = 10  # Seconds for which a server goes on after it is told to stop, as real ones do.
role, delay = sys.argv[1], 0.0


def call(service: str, path: str) -> int:
    host = os.environ[f"{service}_SERVICE_HOST"]
    connection = http.client.HTTPConnection(host, 8000, timeout=5)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 502
    finally:
        connection.close()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        global delay
        host, port = self.client_address
        print(time.time_ns(), time.monotonic_ns(), f"{host}:{port}", self.path, file=log)
        if self.path.startswith("/slow?"):
            delay = float(self.path.partition("?")[2])
        elif delay:
            time.sleep(delay)
        self.send_response(call("STORE", "/item") if self.path == "/buy" else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


class Server(http.server.ThreadingHTTPServer):
    def server_bind(self) -> None:
        self.socket.bind(self.server_address)  # Its base would look up its own name.


signal.signal(signal.SIGTERM, lambda *_: threading.Timer(LINGER, os._exit, [0]).start())
while role == "load":
    call("FRONT", "/buy")
    time.sleep(0.3)
log = open(f"/logs/{role}.{socket.gethostname()}", "a", buffering=1)
server = Server(("", 8000), Handler)
if role == "tls":
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("/cert.pem", "/key.pem")
    server.socket = context.wrap_socket(server.socket, server_side=True)
server.serve_forever()
