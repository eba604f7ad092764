"""A gateway's collector is restarted while requests are under way. No callee may be a request.

CASE=stop: at the stop, the gateway has the head of its callee's reply, and waits for the rest.
CASE=start: at the new collector's start, the gateway holds requests that go on calling for 5 s.
CONTROL=1: with `stop` the callee sends its head late too; with `start` the requests begin after it.
"""

import os
import socket
import sys
import threading
import time

from tests.live.support import tiers
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, need, run, spawn, stop, verdict

CASE, COUNT = os.environ.get("CASE", "stop"), 10
APP = r"""
import socket, sys, threading, time
HEAD = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n"
def call(line, path):
    line.sendall(b"GET %s HTTP/1.1\r\nHost: a\r\n\r\n" % path)
    while not line.recv(999).endswith(b"ok"): pass
def gate(peer):
    line = socket.create_connection(("10.9.0.2", 9000), source_address=("10.9.0.1", 0))
    while asked := peer.recv(999):
        path = asked.split()[1]
        for _ in range(50 if path == b"/report" else 0): time.sleep(0.1); call(line, b"/a")
        call(line, path); peer.sendall(HEAD + b"ok")
def back(peer):
    while asked := peer.recv(999):
        if b"/stream" in asked: peer.sendall(HEAD); time.sleep(2); peer.sendall(b"ok")
        else: time.sleep(2 * (b"/slow" in asked)); peer.sendall(HEAD + b"ok")
server = socket.create_server((sys.argv[2], int(sys.argv[3])))
while True: threading.Thread(target=globals()[sys.argv[1]], args=(server.accept()[0],)).start()
"""


def ask(path):
    with socket.create_connection(("10.9.0.1", 8000), source_address=("10.9.0.99", 0)) as line:
        line.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        line.recv(999)


def crowd(path):
    for _ in range(COUNT):
        threading.Thread(target=ask, args=(path,)).start()


run("ip", "address", "add", "10.9.0.1/24", "dev", "lo")
cluster = Cluster(1, etcds=0)
tiers.collect(cluster, "back", spawn([sys.executable, "-c", APP, "back", "10.9.0.2", 9000], "back"))
server = spawn([sys.executable, "-c", APP, "gate", "10.9.0.1", 8000], "gate")
first = tiers.collect(cluster, "gate", server)
tiers.visit(["10.9.0.1:8000"], 0.05)
time.sleep(3)
begin = tiers.now()
if CASE == "stop":
    crowd("/slow" if CONTROL else "/stream")
    time.sleep(0.7)
stop([first])
time.sleep(1)
if CASE == "start" and not CONTROL:
    crowd("/report")
tiers.collect(cluster, "gate", server, log="second")
if CASE == "start" and CONTROL:
    time.sleep(0.3)
    crowd("/report")
time.sleep(8)
end = tiers.now()
tiers.await_final(cluster, end)
found = cluster.lines(0, f"requests?range={tiers.span(begin, end)}")
need(found, "no request is listed")
callees = [each for each in found if each["hops"][0]["host"] == "back"]
whole = sum(not each["doubts"] for each in callees)
verdict(not callees, f"{len(callees)} callees are final requests, {whole} of them complete")
