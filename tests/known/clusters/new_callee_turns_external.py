"""A host's collector is killed and restarted 10 s later. A server there gets its first calls.

Requests that make them must be stored as doubtful, and not blame `external`.

CONTROL=1: it had calls just before.
HOW=cut: it is cut off for over --wait-for-hosts instead, which splits no final request.
"""

import os
import time
from collections import Counter
from itertools import count

from tests.live.support.chain import HOSTS, Chain
from tests.live.support.chain_app import call
from tests.live.support.script import CONTROL, kill, log, need, stop, verdict, write

KILL = os.environ.get("HOW") != "cut"
OLD, NEW, NUMBERS = HOSTS["api-1"], "127.0.2.2", count(1)
TWO_SERVERS = f"""
import threading
from tests.live.support.chain_app import serve
threading.Thread(target=serve, args=["{NEW}"]).start()
serve("{OLD}")
"""


def plan(server, *calls):
    return [server, "/orders", 200, 0 if calls else 0.02, 0, True, calls]


def ask(callee, seconds):
    """Returns the requests' trace ids."""
    traces = [f"{next(NUMBERS):016x}" * 2 for _ in range(5 * seconds)]
    for trace in traces:
        call("127.0.9.9", plan(HOSTS["web-1"], callee), trace)
        time.sleep(0.18)
    return traces


cluster = Chain(3, etcds=1, flags=[] if KILL else ["--wait-for-hosts=5s"])
cluster.serve("api-1", write("two.py", TWO_SERVERS))
cluster.attach("api-1", "--ring-size=256K")
cluster.trace(["web-1", "db-1"], ["--ring-size=256K"])
if CONTROL:
    ask(plan(NEW), 2)
ask(plan(OLD, plan(HOSTS["db-1"])), 4)
kill(cluster.collectors["api-1"]) if KILL else cluster.cut_host("api-1")
time.sleep(2)
made = ask(plan(NEW), 8)
time.sleep(1)
cluster.attach("api-1", "--ring-size=256K") if KILL else cluster.heal()
time.sleep(20 if KILL else 10)
stop(list(cluster.collectors.values()))
cluster.settle()

rows = [row for row in cluster.lines(0, "requests?range=0..") if row["trace_id"] in made]
need(len(rows) == len(made) and all(row["final"] for row in rows), "requests are not listed")
split = [row for row in rows if len(row["hops"]) == 1]
need(split, "no request is split")
unmarked = [row for row in split if not row["doubts"]]
external = sum("external" in row["tiers"] for row in split)
log("stored:", dict(Counter(row["certainty"] for row in split)), split[0]["tiers"])
log("the note of `show`:", cluster.get(0, f"requests/{split[0]['id']}").note)
verdict(
    not unmarked and not external,
    f"of {len(split)} final requests that lack that server's hop, {len(unmarked)} have no doubt "
    f"and {external} blame `external`",
)
