"""Ten requests that their server ends in an unusual way must be listed as their clients saw them.

CASE=shutdown    Node.js hangs up with `socket.end()`, before any reply. Control: `destroy()`.
CASE=mid_reply   The same in the middle of a reply, and the client closes 1 s later.
CASE=unread      A server closes kept connections with a request unread. Control: it reads first.
CASE=half_closed A client half-closes, and the reply ends by a close. Control: it does not.
CASE=in_head     A reply breaks off inside its head. Control: inside its body.
"""

import os
import socket
import sys
import threading
import time

from tests.live.support.graphs import Rig, median, ms
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

CASE, COUNT = os.environ.get("CASE", "shutdown"), 10
GET = b"GET /a HTTP/1.1\r\nHost: a\r\n\r\n"
NODE = """require("http").createServer((request, reply) => {
  if (%d) reply.write("ok");
  setTimeout(() => request.socket.%s(), 300);
}).listen(8000)""" % (
    CASE == "mid_reply",
    "destroy" if CONTROL else "end",
)
PYTHON = r"""
import socket, sys, threading, time
case, control = sys.argv[1], sys.argv[2] == "True"
def serve(peer):
    peer.recv(999)
    if case == "unread":
        peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"); time.sleep(0.5)
        if control: peer.recv(999)
    elif case == "in_head":
        peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n" + b"\r\n" * control)
        time.sleep(0.3)
    else:
        time.sleep(0.05); peer.sendall(b"HTTP/1.0 200 OK\r\n\r\nok"); time.sleep(0.5)
    peer.close()
server = socket.create_server(("127.0.0.1", 8000))
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()
"""
took = []


def ask():
    with socket.create_connection(("127.0.0.1", 8000)) as line:
        if CASE == "unread":
            line.sendall(GET)
            line.recv(999)
            time.sleep(0.2)
        began = time.monotonic()
        line.sendall(GET)
        if CASE == "half_closed" and not CONTROL:
            line.shutdown(socket.SHUT_WR)
        try:
            while line.recv(999):
                pass
        except ConnectionResetError:
            pass
        took.append(1000 * (time.monotonic() - began))
        time.sleep(CASE == "mid_reply")


rig = Rig()
if LIVE:
    by_node = CASE in ("shutdown", "mid_reply")
    rig.host(
        "web",
        ["node", "-e", NODE] if by_node else [sys.executable, "-c", PYTHON, CASE, CONTROL],
        8000,
    )
    for _ in range(COUNT):
        (client := threading.Thread(target=ask)).start()
        time.sleep(0.7)
    client.join()
    keep(took)
took = kept()
found = rig.requests()
made, failures = COUNT * (1 + (CASE == "unread")), COUNT * (CASE != "half_closed")
failed = sum(bool(each.get("failed")) for each in found)
listed = median(sorted(map(ms, found))[-COUNT:])
verdict(
    (len(found), failed) == (made, failures) and abs(listed - median(took)) < 50,
    f"{len(found)} of {made} listed, {sum(not each['doubts'] for each in found)} complete, "
    f"{failed} of {failures} failed, {listed:.0f} ms for {median(took):.0f}",
)
