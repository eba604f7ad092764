"""Requests hang just before events are lost. Slow ones end in that gap, and are no hangs."""

import signal
import socket
import sys
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, need, verdict, write

SERVER = r"""import os, socket, threading, time
flooded, never = threading.Event(), threading.Event()
def serve(peer):
    while request := peer.recv(999):
        if b"/flood" in request:
            for _ in range(30000): os.getppid()
            flooded.set()
        if b"/hang" in request: never.wait()
        if b"/slow" in request: flooded.wait()
        peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
server = socket.create_server(("127.0.0.1", 8000))
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()"""


def send(path):
    link = socket.create_connection(("127.0.0.1", 8000))
    link.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    return link


def traffic(seconds):
    for _ in range(50 * seconds):
        get(8000)
        time.sleep(0.02)


rig = Rig()
if LIVE:
    rig.host("web", [sys.executable, write("web.py", SERVER)], 8000, ["--ring-size=256K"])
    traffic(5)
    links = [send("/slow") for _ in range(5)]
    time.sleep(0.6)
    links += [send("/hang") for _ in range(3)]
    time.sleep(0.03)
    rig.hosts[0].send_signal(signal.SIGSTOP)
    send("/flood").recv(99)
    time.sleep(0.02)
    rig.hosts[0].send_signal(signal.SIGCONT)
    traffic(6)
end = max(request["start_ns"] for request in rig.requests()) / 1e9
need(rig.ask("audit")[0]["lost"]["ring_full"], "the ring did not fill")
(why,) = rig.ask("why", f"--range={end - 3}..{end - 1}")
verdict(why["hung"] == 3, f"{why['hung']} of 3 hang")
