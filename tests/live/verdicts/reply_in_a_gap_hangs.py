"""Slow requests end, and their connections close, while a ring overflows. Some then stay open, and
get a latency of many times their own.
"""

import random
import signal
import threading
import time

from lab.rig.processes import stop
from tests.live.support.chain import HOSTS, Chain
from tests.live.support.chain_app import call
from tests.live.support.script import CONTROL, kill, log, need, verdict

cluster = Chain(1, etcds=0)
hosts = ["web-1", "api-1"]
cluster.trace(hosts, [] if CONTROL else ["--ring-size=32K"])
collector = cluster.collectors["web-1"]
client = cluster.client(62, rate=150, hosts=hosts)
made = {}


def slow(delay, nap):
    time.sleep(delay)
    plan = [
        HOSTS["web-1"],
        "/orders",
        200,
        0,
        0,
        True,
        [[HOSTS["api-1"], "/users", 200, nap, 0, False, []]],
    ]
    seen = call("127.0.9.9", plan, "%032x" % random.getrandbits(128))
    made[seen["client"]] = (seen["end"] - seen["start"]) / 1e9


time.sleep(10)
for k in range(20):
    threading.Thread(target=slow, args=(k * 0.25, 6.7 - k * 0.25)).start()
time.sleep(4)
kill(collector, signal.SIGSTOP)
time.sleep(3)
kill(collector, signal.SIGCONT)
for _ in range(4):
    time.sleep(10)
    said = cluster.json(0, "why")
    log(said["state"], said["hung"], said["verdict"][:220])
client.wait()
for p in cluster.collectors.values():
    stop(p)
audit = cluster.settle()
need(bool(audit["lost"]["ring_full"]) != CONTROL, audit)
long = [r for r in cluster.lines(0, "requests?origin=all&slower_than=10s&range=-900s..now")]
for r in long:
    log(
        r["origin"],
        r["doubts"],
        "listed %.1f s, was" % (r["latency_ns"] / 1e9),
        made.get(r["hops"][0]["client"]),
    )
verdict(
    not long, f"{len(long)} requests over 10 s, though none took 7; unmatched {audit['unmatched']}"
)
