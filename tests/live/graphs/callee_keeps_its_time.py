"""A callee sleeps for 20 ms in each request, while its caller is now and then stopped or short of
CPU. The callee gets all that time, unless its caller was stopped until after the answer came.
"""

import http.client
import os
import signal
import sys
import threading
import time

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import LIVE, log, need, spawn, verdict, write

SERVER = """
import socket, sys, time
port = int(sys.argv[1])
store = port == 8001 and socket.create_connection(("127.0.0.1", 8002))
listener = socket.create_server(("127.0.0.1", port))
link = listener.accept()[0]
while asked := link.recv(999):
    if store:
        store.sendall(asked)
        store.recv(999)
    else:
        time.sleep(0.02)
    link.sendall(b"HTTP/1.1 204 No Content\\r\\n\\r\\n")
"""
SLEPT = 20e6


def stopped(request):
    rows = [row for row in request["blame"] if (row["tier"], row["kind"]) == ("shop", "throttled")]
    return sum(row["ns"] for row in rows)


rig = Rig()
if LIVE:
    pinned = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0))), sys.executable]
    rig.host("store", [*pinned, write("server.py", SERVER), "8002"], 8002)
    shop = rig.plain("plain-shop", [*pinned, "server.py", "8001"], 8001)
    rig.host("shop", shop.pid)
    spawn([*pinned, "-c", "while True: pass"], "hog")

    def interrupt():
        while True:
            for number, pause in (signal.SIGSTOP, 0.05), (signal.SIGCONT, 0.4):
                shop.send_signal(number)
                time.sleep(pause)

    threading.Thread(target=interrupt, daemon=True).start()
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for _ in range(400):
        get(0, link=link)
found = [request for request in rig.requests() if request["complete"] and request["hops"][1:]]
need(len(found) > 300, f"only {len(found)} requests are complete")
short = [request for request in found if request["tiers"].get("store", 0) < SLEPT]
wrong = [
    request for request in short if request["tiers"].get("store", 0) + stopped(request) < SLEPT
]
for request in wrong[:5]:
    log(draw(request))
verdict(not wrong, f"{len(short)} of {len(found)} give it less, {len(wrong)} with no stop")
