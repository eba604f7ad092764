"""Requests of 70 s begin with a call to a host that is cut off for over --wait-for-hosts.

Once it is back, `--late` and `show` must give each of them whole, and once.

CONTROL=1: they take 40 s.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.chain import HOSTS, Chain
from tests.live.support.chain_app import call
from tests.live.support.script import CONTROL, need, stop, verdict

TRACES = [f"{number:016x}" * 2 for number in range(1, 11)]
QUERY = [HOSTS["db-1"], "/users", 200, 0.02, 0, True, []]
EXPORT = [HOSTS["web-1"], "/export", 200, 0, 40 if CONTROL else 70, True, [QUERY]]


def shape(row):
    return f"{row['certainty']} {row['origin']} " + ">".join(hop["tier"] for hop in row["hops"])


def listed(late):
    reply = cluster.get(0, f"requests?range=0..&origin=all&late={late}")
    return [row for row in reply.lines() if row["hops"][0].get("trace_id") in TRACES], reply.note


hosts = ["web-1", "db-1"]
cluster = Chain(3, etcds=1, flags=["--wait-for-hosts=4s"])
cluster.trace(hosts, ["--ring-size=256K"])
client = cluster.client(50 if CONTROL else 80, hosts, 3)
time.sleep(4)
cluster.cut_host("db-1")
time.sleep(2)
with ThreadPoolExecutor(len(TRACES)) as pool:
    replies = pool.map(lambda trace: call("127.0.9.9", EXPORT, trace), TRACES)
    time.sleep(5)
    cluster.heal()
    need(all(reply["status"] == 200 for reply in replies), "a request failed")
client.wait()
stop(list(cluster.collectors.values()))
need(cluster.settle()["unmatched"]["late"] > 0, "the host was not passed over")
stored, _ = listed("false")
need([len(row["hops"]) for row in stored] == [1] * len(TRACES), "they were not stored split")
late, note = listed("true")
shown = sum(len(cluster.json(0, f"requests/{row['id']}")["hops"]) == 2 for row in stored)
verdict(
    [len(row["hops"]) for row in late] == [2] * len(TRACES) and shown == len(TRACES),
    f"for {len(TRACES)} requests, --late lists {dict(Counter(map(shape, late)))} with the note "
    f"{note}; `show` gives {shown} whole",
)
