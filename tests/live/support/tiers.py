"""Real collectors on a gateway and its back end, which have addresses of their own."""

import sys
import time
from collections import Counter
from datetime import datetime, timezone

from lab.rig.hosts import collect_command
from lab.rig.network import nft
from tests.live.support.cluster import RPC_PORT
from tests.live.support.script import err, run, spawn, until

SECOND = 10**9
CUT_OFF = 23000  # The group of the collectors that `cut_off` concerns.

APP = """
import socket, sys, threading, time
def places(text): return [(p.split(":")[0], int(p.split(":")[1])) for p in text.split()]
def dial(to, source):
    while True:
        try: return socket.create_connection(to, source_address=(source, 0))
        except OSError: time.sleep(0.1)
def ask(line): line.sendall(b"GET /a HTTP/1.1\\r\\nHost: a\\r\\n\\r\\n"); line.recv(999)
def start(job, *args): threading.Thread(target=job, args=args).start()
def answer(peer):
    lines = []
    while peer.recv(999):
        lines = lines or [dial(to, peer.getsockname()[0]) for to in places(sys.argv[3])]
        for line in lines: ask(line)
        time.sleep(0.02 if lines else 0)
        peer.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\nok")
    for line in peer, *lines: line.close()
def serve(place):
    server = socket.create_server(place)
    while True: start(answer, server.accept()[0])
def visit(place):
    while True:
        with dial(place, "10.9.0.99") as line:
            for _ in range(10): ask(line); time.sleep(float(sys.argv[3]))
for place in places(sys.argv[2]): start(globals()[sys.argv[1]], place)
threading.Event().wait()
"""


def serve(name, places, callees=()):
    run("ip", "address", "add", "10.9.0.1/24", "dev", "lo")
    return spawn([sys.executable, "-c", APP, "serve", " ".join(places), " ".join(callees)], name)


def visit(places, pause):
    return spawn([sys.executable, "-c", APP, "visit", " ".join(places), pause], "client")


def collect(cluster, host, server, *flags, log=None, **options):
    command = collect_command(cluster.addrs, f"spool-{host}", host, f"--tier={host}", *flags)
    process = spawn([*command, f"--pid={server.pid}"], log or f"collect-{host}", **options)
    until(lambda: "tracing as" in err(process), 60, "a collector")
    return process


def cut_off():
    chain = "chain out { type filter hook output priority 0; "
    rule = f"meta skgid {CUT_OFF} tcp dport {RPC_PORT} drop"
    nft(f"table inet off {{ {chain}{rule}; }}; }}")


def heal():
    nft("delete table inet off")


def now():
    return time.time_ns() // SECOND * SECOND


def span(begin, end):
    times = (datetime.fromtimestamp(ns // SECOND, timezone.utc) for ns in (begin, end))
    return "..".join(f"{each:%Y-%m-%dT%H:%M:%SZ}" for each in times)


def await_final(cluster, end):
    until(lambda: (cluster.json(0, "status")["final_before_ns"] or 0) >= end, 60, "the seal")


def roots(cluster, begin, end):
    """How many requests each host has begun."""
    await_final(cluster, end)
    requests = cluster.lines(0, f"requests?range={span(begin, end)}")
    return Counter(request["hops"][0]["host"] for request in requests)
