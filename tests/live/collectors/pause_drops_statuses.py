"""A collector with default settings is held up while its server answers 5,000 requests with 500.

The last of them come on a new connection. Each must be `failed` or incomplete.
CONTROL=1: it is not held up.
"""

import signal
import socket
import sys
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, verdict

COUNT = 5000
SERVER = r"""
import os, socket
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
server = socket.create_server(("127.0.0.1", 8000))
REPLY = b"HTTP/1.1 500 X\r\nContent-Length: 600\r\n\r\n" + b"x" * 600
while peer := server.accept()[0]:
    while peer.recv(9999): peer.sendall(REPLY)
"""
rig = Rig()
server = rig.plain("server", [sys.executable, "-c", SERVER], 8000)
rig.host("web", server.pid, flags=())
line = socket.create_connection(("127.0.0.1", 8000))


def ask(times):
    for turn in range(times):
        line.sendall(b"GET /a HTTP/1.1\r\nHost: a\r\nCookie: a=" + b"x" * 500 + b"\r\n\r\n")
        line.recv(9999)
        time.sleep(0.002 * (turn % 10 == 0))


ask(100)
time.sleep(0.5)
began = time.monotonic()
if not CONTROL:
    rig.hosts[0].send_signal(signal.SIGSTOP)
ask(COUNT - 100)
line.close()
line = socket.create_connection(("127.0.0.1", 8000))
ask(100)
rig.hosts[0].send_signal(signal.SIGCONT)
took = time.monotonic() - began
time.sleep(1)
ask(100)
found = rig.requests()
lost = sum(rig.ask("audit")[0]["lost"].values())
wrong = sum(not each["doubts"] and not each.get("failed") for each in found)
verdict(
    not wrong and (__name__ == "__main__" or lost > 0 or all(r.get("failed") for r in found)),
    f"{len(found)} of {COUNT + 200} listed, {wrong} complete and not failed, "
    f"{lost} events lost, in {took:.1f} s",
)
