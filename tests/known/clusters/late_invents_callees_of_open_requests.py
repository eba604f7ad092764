"""A host returns with a supplement, while requests that called it in its absence are still open.

`--late` must not list its hops as requests from outside.

CONTROL=1: it is asked only once those requests have ended.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.chain import HOSTS, SECOND, Chain, span
from tests.live.support.chain_app import call
from tests.live.support.script import CONTROL, need, until, verdict

TRACES = [f"{number:016x}" * 2 for number in range(1, 11)]
QUERY = [HOSTS["db-1"], "/users", 200, 0.02, 0, True, []]
EXPORT = [HOSTS["web-1"], "/export", 200, 0, 25, True, [QUERY]]


def await_final():
    now = time.time_ns()
    until(lambda: (cluster.json(0, "status")["final_before_ns"] or 0) > now, 30, "final results")


def ask():
    """About the time of the calls, in which only the web tier had requests from outside."""
    await_final()
    reply = cluster.get(0, f"requests?final=true&late=true&range={called}")
    need(reply.lines(), f"nothing is listed: {reply}")
    return [row for row in reply.lines() if row["hops"][0]["tier"] == "db"], reply.note


hosts = ["web-1", "db-1"]
cluster = Chain(3, etcds=1, flags=["--wait-for-hosts=4s"])
cluster.trace(hosts, ["--ring-size=256K"])
cluster.client(60, hosts, 3)
time.sleep(4)
cluster.cut_host("db-1")
time.sleep(2)
called = span(time.time_ns() - SECOND, time.time_ns() + 2 * SECOND)
with ThreadPoolExecutor(len(TRACES)) as pool:
    replies = [pool.submit(call, "127.0.9.9", EXPORT, trace) for trace in TRACES]
    time.sleep(4)
    cluster.heal()
    if not CONTROL:
        invented, note = ask()
        need(not any(reply.done() for reply in replies), "it was asked too late")
later, _ = ask()
need(cluster.json(0, "audit")["unmatched"]["late"] > 0, "the host was not passed over")
if CONTROL:
    invented, note = later, None
kinds = dict(Counter(f"{row['certainty']} {row['origin']}" for row in invented))
verdict(
    not invented,
    f"the database's hops are listed as requests: {kinds}, with the note {note}; "
    f"asked again about the same final range, {len(later)} are",
)
