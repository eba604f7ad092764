"""Inside TLS, Node.js refuses an upload at once. The client sends the body and, in the same write,
its next request, which has 3 KB of cookies and gets a 500.

open-bugs.md says that such a request lacks its status "and is marked `frames_lost`".

CONTROL=1: the client sends that request 50 ms after the body.
"""

import http.client
import socket
import ssl
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, need, run, verdict, write

COUNT = 10
APP = """const read = require("fs").readFileSync;
require("https").createServer({key: read("key.pem"), cert: read("cert.pem")}, (request, reply) => {
  const answer = (status) => reply.writeHead(status, {"content-length": 0}).end();
  if (request.url == "/files") return answer(401);
  setTimeout(answer, 20, request.url == "/orders" ? 500 : 200);
}).listen(8000, "127.0.0.1");"""


def head(path, length=0, cookie=""):
    fields = f"Host: a\r\nCookie: a={cookie}\r\nContent-Length: {length}"
    return f"POST {path} HTTP/1.1\r\n{fields}\r\n\r\n".encode()


def visit():
    plain = socket.create_connection(("127.0.0.1", 8000), 5)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with ssl._create_unverified_context().wrap_socket(plain) as link, link.makefile("rb") as file:

        def exchange(data, status):
            link.sendall(data)
            need(int(file.readline().split()[1]) == status, "the server gave another status")
            http.client.parse_headers(file)
            time.sleep(0.1)

        exchange(head("/items"), 200)
        exchange(head("/files", 30_000), 401)
        body = b"b" * 30_000
        if CONTROL:
            link.sendall(body)
            time.sleep(0.05)
        exchange(body * (not CONTROL) + head("/orders", 0, "c" * 3000), 500)
        exchange(head("/items"), 200)


keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
run("openssl", *keys.split()).check_returncode()
rig = Rig()
rig.host("app", ["node", write("app.js", APP)], 8000)
for _ in range(4):  # The process gets its probes.
    visit()
began = time.time_ns()
for _ in range(COUNT):
    visit()
rows = [row for row in rig.requests() if row["start_ns"] >= began]
need(sum(row.get("endpoint") == "POST /files" for row in rows) == COUNT, "TLS was not read")
told = sum(bool(row.get("failed") or row["doubts"]) for row in rows)
verdict(
    len(rows) == 4 * COUNT and told >= COUNT,
    f"{len(rows)} of {4 * COUNT} are listed; {COUNT} got a 500; {told} failed or doubted",
)
