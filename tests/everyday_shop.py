"""One server of a small shop: `everyday_shop.py ROLE PORT [STOCK_PORT PAYMENT_PORT [new]]`.

Each prints a line for every request that it answers: the path, the status and the seconds.
"""

import http.client
import http.server
import os
import sys
import time

ROLE, PORT, *CALLEES = sys.argv[1:5]


def web(path):
    if path == "/deploy":
        os.execv(sys.executable, [sys.executable, *sys.argv, "new"])
    if "new" in sys.argv:
        time.sleep(3)
    links = [http.client.HTTPConnection("127.0.0.1", int(port)) for port in CALLEES]
    for link in links:
        link.request("GET", path)
    return max([link.getresponse().status for link in links])


def stock(path):
    time.sleep(0 if path == "/cached" else 0.5)
    return 200


def payment(path):
    time.sleep(0.15)
    return 503 if path == "/refund" else 200


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        began = time.monotonic()
        status = globals()[ROLE](self.path)
        os.write(1, f"{self.path} {status} {time.monotonic() - began}\n".encode())
        self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % status)


http.server.ThreadingHTTPServer.request_queue_size = 512
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(PORT)), Handler)
os.write(1, b"ready\n")
server.serve_forever()
