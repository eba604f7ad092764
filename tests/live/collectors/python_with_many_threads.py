"""A Python server has 2,000 threads, each with a connection. Its collector must stay cheap.

CONTROL=1 has 200.
"""

import socket
import sys
import time

from lab.rig.usage import Process
from tests.live.support.script import CONTROL, STITCH, err, listening, spawn, until, verdict, write

THREADS = 200 if CONTROL else 2000
SERVER = """import socket, threading
def serve(link):
    while link.recv(999): link.sendall(b"HTTP/1.1 204 OK\\r\\n\\r\\n")
listener = socket.create_server(("127.0.0.1", 8001), backlog=4096)
while True: threading.Thread(target=serve, args=listener.accept()[:1]).start()"""

server = spawn([sys.executable, write("server.py", SERVER)], "server")
until(lambda: listening(8001), 30, "the server")
collector = spawn([STITCH, "record", "--output=a.stitch", f"--pid={server.pid}"], "collector")
until(lambda: "tracing as" in err(collector), 60, "the collector")
links = [socket.create_connection(("127.0.0.1", 8001)) for _ in range(THREADS)]
began, before = time.monotonic(), Process(collector.pid).cpu_seconds()
for number in range(30_000):
    time.sleep(max(began + number / 1000 - time.monotonic(), 0))
    links[number % THREADS].sendall(b"GET / HTTP/1.1\r\n\r\n")
    links[number % THREADS].recv(99)
cores = (Process(collector.pid).cpu_seconds() - before) / (time.monotonic() - began)
verdict(cores < 0.2, f"the collector took {cores:.3f} cores")
