"""A request that is under way when a collector starts gives its later calls to a stranger, which
says `complete`.
"""

import random
import threading
import time

from lab.rig.processes import stop
from tests.live.support.chain import HOSTS, Chain
from tests.live.support.chain_app import call
from tests.live.support.plans import await_final
from tests.live.support.script import CONTROL, err, log, need, until, verdict

cluster = Chain(1, etcds=0)
hosts = {h: HOSTS[h] for h in ("web-1", "api-1")}
cluster.trace(hosts)


def plan(host, before=0, after=0, calls=()):
    return [HOSTS[host], "/orders", 200, before, after, False, list(calls)]


made, threads = {}, []


def send(p, want):
    made[trace := "%032x" % random.getrandbits(128)] = want
    threads.append(t := threading.Thread(target=call, args=("127.0.9.9", p, trace)))
    t.start()


def restart():
    stop(cluster.collectors["web-1"])
    cluster.attach("web-1")
    until(lambda: err(cluster.collectors["web-1"]).count("tracing as") == 2, 40, "the collector")


if CONTROL:
    restart()
due = time.time() + (6 if CONTROL else 14)
for k in range(5):
    send(plan("web-1", due + k - time.time(), 0, [plan("api-1", 0.3)]), None)  # The old requests.
time.sleep(0.3)
if not CONTROL:
    restart()
need(time.time() < due - 3, "slow start")
cluster.client(due - time.time() + 5, rate=20, hosts=hosts)
for k in range(5):  # A stranger is in hand as each of them makes its call. It makes none.
    time.sleep(max(due + k - 0.3 - time.time(), 0))
    send(plan("web-1", 0.8), ["web-1"])
for t in threads:
    t.join()
await_final(cluster)
wrong = seen = 0
for r in cluster.lines(0, "requests?origin=all&range=-60s..now"):
    if made.get(r["hops"][0].get("trace_id")):
        seen += 1
    if len({h.get("trace_id") for h in r["hops"]}) > 1:
        wrong += not r["doubts"]
        log(
            r["id"],
            "final",
            r["final"],
            r["doubts"],
            [(h["host"], (h.get("trace_id") or "")[:6], h["evidence"]) for h in r["hops"]],
            r["tiers"],
        )
need(seen == 5, f"{seen} strangers")
verdict(not wrong, f"{wrong} complete requests have a hop of another trace")
