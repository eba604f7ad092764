"""The spool's disk hangs for 53 s under a running collector with default settings. The cluster is
well, so no batch needs the spool. The traced database gets one statement of a new shape.

CONTROL=1: the disk hangs too, but all statements have a known shape.
"""


import socket
import struct
import sys
import time
from pathlib import Path

from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, STITCH, err, log, spawn, until, verdict, write
from tests.live.support.upkeep import brief, disk, final_age, frozen, status_of


# It speaks just enough of PostgreSQL's protocol.
SERVER = r"""
import socket, sys, struct, time
def message(kind, body): return kind + struct.pack("!I", len(body) + 4) + body
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    link = listener.accept()[0]
    link.recv(4096)
    link.sendall(message(b"R", b"\0\0\0\0") + message(b"Z", b"I"))
    while link.recv(4096):
        time.sleep(0.001)
        link.sendall(message(b"C", b"UPDATE 1\0") + message(b"Z", b"I"))
    link.close()
"""

cluster = Cluster(1, etcds=0)
disk("spool")
server = spawn([sys.executable, "-B", write("pg.py", SERVER), 5432], "pg")
collector = spawn(
    [
        STITCH,
        "collect",
        f"--cluster={cluster.addrs}",
        "--spool=spool",
        "--host=db",
        f"--pid={server.pid}",
    ],
    "db",
)
until(lambda: "tracing" in err(collector), 90, "the collector")
time.sleep(2)
link = socket.create_connection(("127.0.0.1", 5432))
body = struct.pack("!I", 196608) + b"user\0shop\0\0"
link.sendall(struct.pack("!I", len(body) + 4) + body)
link.recv(4096)
sent = 0


def ask(text, seconds):
    global sent
    end = time.monotonic() + seconds
    while True:
        link.sendall(b"Q" + struct.pack("!I", len(text) + 5) + text + b"\0")
        link.recv(4096)
        sent += 1
        time.sleep(0.001)
        if time.monotonic() > end:
            return


usual = b"UPDATE orders SET paid = 1 WHERE id = 7"
ask(usual, 4)
with frozen("spool"):
    ask(usual, 3)
    ask(usual if CONTROL else b"UPDATE users SET seen = 1 WHERE id = 7", 0)
    ask(usual, 50)
    age = final_age(status_of(cluster))
    log("the collector's main thread:", Path(f"/proc/{collector.pid}/wchan").read_text())
ask(usual, 2)
stop(collector)
audit = cluster.settle()
log(err(collector), brief(audit))
listed = len(cluster.lines(0, "requests?range=-10m..now&brief=true"))
verdict(age < 8 and listed == sent, f"final {age} s ago, {listed} of {sent} requests")
