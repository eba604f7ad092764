"""A worker takes the name of its request's user, and got that request by another way than TCP.

WAY=pool (default): a worker of multiprocessing.Pool, which reads its jobs from a pipe.
WAY=udp: a server that reads datagrams. WAY=exec: a helper that is run for each request and sets its
title from its argument. CONTROL=1: the thread that read the request from TCP takes the name.
"""

import http.client
import os
import socket
import sys
import time

from tests.live.support.script import (
    CONTROL,
    STITCH,
    err,
    need,
    run,
    spawn,
    stop,
    until,
    verdict,
    write,
)

USER, PORT = "marguerite", 24000
WAY = "inline" if CONTROL else os.environ.get("WAY", "pool")
APP = f"""
import ctypes, multiprocessing, socket, subprocess, time
def job(user):
    ctypes.CDLL(None).prctl(15, b"pdf " + user, 0, 0, 0)
    time.sleep(0.01)
way = {WAY!r}
pool = multiprocessing.Pool(2) if way == "pool" else None
link = socket.socket(type=socket.SOCK_DGRAM if way == "udp" else socket.SOCK_STREAM)
link.bind(("127.0.0.1", {PORT}))
while way == "udp":
    user, peer = link.recvfrom(99)
    job(user)
    link.sendto(b"ok", peer)
link.listen()
link = link.accept()[0]
while request := link.recv(4096):
    user = request.split()[1].rpartition(b"=")[2]
    if way == "exec":
        subprocess.run(["perl", "-e", '$0 = "pdf $ARGV[0]"; sleep 0', user])
    else:
        pool.apply(job, [user]) if pool else job(user)
    link.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
"""

command = STITCH, "record", "--output=app.stitch", "--", sys.executable, write("app.py", APP)
recorder = spawn(command, "app")
until(lambda: "tracing as" in err(recorder), 30, "the recorder")
time.sleep(3)
link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
for _ in range(30):
    if WAY == "udp":
        with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            datagrams.settimeout(10)
            datagrams.sendto(USER.encode(), ("127.0.0.1", PORT))
            datagrams.recv(9)
    else:
        link.request("GET", f"/export?user={USER}")
        link.getresponse().read()
stop([recorder])
dump = run(STITCH, "dump", "app.stitch").stdout
need(dump, "nothing was recorded")
answers = run(STITCH, "requests", "--json", "--input=app.stitch").stdout
shown = sum(USER in line for line in answers.splitlines())
verdict(
    USER not in dump, f"the name is {dump.count(USER)} times in the dump, and in {shown} requests"
)
