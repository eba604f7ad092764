"""A small HTTP server: app.py PORT [UPSTREAM_PORT [start-traces]].

The file set-PORT holds JSON such as {"/pay": {"sleep": 0.05, "fail": 0.5}}. "*" is any path.
"""

import json
import os
import random
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

port, upstream = int(sys.argv[1]), sys.argv[2:3]
settings = {}


def watch():
    global settings
    while True:
        with suppress(OSError):
            settings = json.loads(Path(f"set-{port}").read_text())
        time.sleep(0.2)


def setting(path, name, usual=0):
    return (settings.get(path) or settings.get("*") or {}).get(name, usual)


def talk(link):
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    onward = upstream and socket.create_connection(("127.0.0.1", int(upstream[0])))
    while request := link.recv(4096):
        path = request.split()[1].decode()
        time.sleep(setting(path, "sleep", 0.001))
        while setting(path, "hang"):
            time.sleep(5)
        if onward:
            if "start-traces" in sys.argv and b"traceparent" not in request:
                trace = f"00-{os.urandom(16).hex()}-{os.urandom(8).hex()}-01"
                request = request[:-2] + f"traceparent: {trace}\r\n\r\n".encode()
            onward.sendall(request)
            onward.recv(4096)
        status = 500 if random.random() < setting(path, "fail") else 200
        link.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 3\r\n\r\nok\n" % status)
    link.close()


threading.Thread(target=watch, daemon=True).start()
listener = socket.create_server(("127.0.0.1", port), backlog=1024)
while True:
    threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()
