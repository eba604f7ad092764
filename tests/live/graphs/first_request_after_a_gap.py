"""Two requests are under way as a ring overflows. Seconds after the gap, the next request on such
a connection says `complete`, and is wrong.
"""

import random
import signal
import socket
import time

from tests.live.support.chain import HOSTS, SECOND, Chain, span
from tests.live.support.plans import await_final
from tests.live.support.script import CONTROL, kill, log, need, verdict

SERVER = """
import os, socket, sys, threading, time
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # So that all its events go to one ring.
server, pool = socket.create_server((sys.argv[1], 8080)), []; print("ready", flush=True)
def serve(peer):
    r, w = os.pipe()
    while text := peer.recv(9999):
        if b"/users" in text:  # Many events at once.
            end = time.time() + 1.2
            while time.time() < end: os.write(w, b"x"); os.read(r, 1)
        elif len(sys.argv) > 2:
            there, here = (sys.argv[2], 8080), (sys.argv[1], 0)
            line = pool.pop() if pool else socket.create_connection(there, source_address=here)
            line.sendall(text); line.recv(999); pool.append(line)
        else: time.sleep(float(text.split(b"Nap: ")[1].split()[0]))
        peer.sendall(b"HTTP/1.1 500 X\\r\\nContent-Length: 0\\r\\n\\r\\n")
while True: threading.Thread(target=serve, args=(server.accept()[0],)).start()
"""
cluster = Chain(1, etcds=0)
for host, rest in ("web-1", [HOSTS["api-1"]]), ("api-1", []):
    cluster.serve(host, "-c", SERVER, HOSTS[host], *rest)
    cluster.attach(host)
cluster.await_collectors()


def connect():
    return socket.create_connection((HOSTS["web-1"], 8080), source_address=("127.0.9.9", 0))


def send(line, path=b"/orders", nap=0.002):
    trace = b"traceparent: 00-%032x-00000000000000aa-01" % random.getrandbits(128)
    line.sendall(b"GET %s HTTP/1.1\r\nHost: a\r\n%s\r\nNap: %f\r\n\r\n" % (path, trace, nap))


def ask(line, path):
    send(line, path)
    line.recv(999)
    time.sleep(0.02)


one, two, burst = connect(), connect(), connect()
for _ in range(100):
    ask(random.choice([one, two]), random.choice([b"/orders", b"/search", b"/items"]))
time.sleep(1)
send(one, b"/items", 0.7)
send(two, b"/orders", 0.7)
time.sleep(0.1)
if not CONTROL:
    kill(cluster.collectors["web-1"], signal.SIGSTOP)
    send(burst, b"/users")
for line in one, two:
    line.recv(999)
    ask(line, b"/search")
if not CONTROL:
    burst.recv(999)
    kill(cluster.collectors["web-1"], signal.SIGCONT)
time.sleep(8)
later = time.time_ns()
for line in one, two, one, two:
    ask(line, b"/orders")
time.sleep(1)
await_final(cluster)
audit = cluster.json(0, "audit")
need(bool(audit["lost"]["ring_full"]) != CONTROL, audit)
rows = sorted(
    cluster.lines(0, f"requests?origin=all&range={span(later - SECOND, time.time_ns())}"),
    key=lambda r: r["start_ns"],
)
for r in rows:
    log(
        r["origin"],
        r.get("endpoint"),
        "failed" if r.get("failed") else "NOT failed",
        r["doubts"],
        [h["host"] for h in r["hops"]],
        r["tiers"],
    )
whole = [r for r in rows if not r["doubts"] and r["origin"] == "outside"]
unfailed, short = sum(not r.get("failed") for r in whole), sum(len(r["hops"]) != 2 for r in whole)
verdict(not unfailed + short, f"{unfailed} not failed, and {short} without its callee")
