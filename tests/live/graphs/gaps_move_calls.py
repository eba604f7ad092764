"""Collectors with small rings are paused again and again. Between the gaps, `complete` requests
lack calls or have another's.
"""

import signal
import time

from tests.live.support.chain import Chain, made_by_client
from tests.live.support.plans import await_final
from tests.live.support.script import CONTROL, kill, log, need, verdict

cluster = Chain(1, etcds=0)
hosts = ["web-1", "api-1"]
cluster.trace(hosts, [] if CONTROL else ["--ring-size=32K"])
client = cluster.client(60, seed=108, rate=150, shape="uneven", hosts=hosts)
time.sleep(4)
for _ in range(10):
    kill(cluster.collectors["web-1"], signal.SIGSTOP)
    time.sleep(3)
    kill(cluster.collectors["web-1"], signal.SIGCONT)
    time.sleep(2)
client.wait()
time.sleep(1)
await_final(cluster)
lost = cluster.json(0, "audit")["lost"]["ring_full"]
need(bool(lost) != CONTROL, f"{lost} lost")
made, traced = {}, {}
for c in made_by_client():
    made.setdefault(c["client"], []).append(c)
    traced[c["trace"]] = [c]
whole = wrong = 0
for r in cluster.lines(0, "requests?range=-200s..now"):
    # The client's request with that id, or else on that connection at that time. On a busy machine
    # the cluster's clock is off by milliseconds, which mixes short ones up.
    trace = r["hops"][0].get("trace_id")
    middle = r["start_ns"] + r["latency_ns"] // 2
    same = [c for c in made.get(r["hops"][0]["client"], []) if c["start"] < middle < c["end"]]
    same = traced.get(trace) or same * (r["latency_ns"] >= 4e6)
    if r["doubts"] or len(same) != 1:
        continue
    whole += 1
    foreign = {h.get("trace_id") for h in r["hops"]} - {None, same[0]["trace"]}
    if foreign or sorted(h["host"] for h in r["hops"]) != sorted(same[0]["hosts"]):
        wrong += 1
        log(
            r["id"],
            r.get("endpoint"),
            [h.get("trace_id") for h in r["hops"]],
            [h["host"] for h in r["hops"]],
            "was",
            same[0]["hosts"],
            r["tiers"],
        )
verdict(not wrong, f"{wrong} of {whole} complete requests have wrong hops")
