"""A resolver drops a few of Node.js's queries. Each waits a second, and others queue behind it."""

import random
import socket
import subprocess

from tests.live.support.script import LIVE, write
from tests.live.support.servers import incident
from tests.live.support.verdicts import run

APP = """const http = require("http");
http.createServer((asked, reply) => {
  http.get({host: "orders.shop.test", port: 24001, agent: false}, (answer) =>
    answer.resume().on("end", () => reply.end("ok"))
  ).on("error", () => reply.writeHead(500).end());
}).listen(24000, "127.0.0.1");
"""
ADDRESS = b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4\x7f\0\0\1"


def resolver():
    port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    port.bind(("127.0.0.53", 53))
    while True:
        query, peer = port.recvfrom(512)
        end = query.index(0, 12) + 5
        found = query[end - 4 : end - 2] == b"\0\1"
        head = query[:2] + b"\x81\x80\0\1\0" + bytes([found]) + b"\0\0\0\0"
        if not (incident() and random.random() < 0.02):
            port.sendto(head + query[12:end] + found * ADDRESS, peer)


def orders(path):
    pass


def main(case):
    if LIVE:  # The file is replaced only in the script's own mount namespace.
        settings = write("resolv.conf", "nameserver 127.0.0.53\noptions timeout:1 attempts:3\n")
        subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"], check=True)
        case.service("resolver-1", None, resolver)
        case.service("orders-1", 24001, orders)
        case.trace("api-1", ["node", write("app.js", APP)], 24000)
    case.drive(24000, lambda t: {"/": 30}, slow=12)
    case.judge("lookups go unanswered", lambda cause: "DNS at 127.0.0.53:53" in cause["text"])


run(main)
