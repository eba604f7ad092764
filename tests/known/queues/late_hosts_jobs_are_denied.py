"""The worker's collector is cut off for 12 s, and then the producer's, with default settings. Every
job runs within milliseconds. A job that a late host may have run must be `unknown`, not
`not_taken`, and an enqueue on a late host is not `not_seen`. CONTROL=1: no cut.
"""

import json
import time

from tests.live.support.world import CONTROL, SECOND, World, aligned, log, span, verdict, void

hosts = ["web-1", "db-1", "worker-1"]
w = World(3, etcds=1)
w.trace(hosts)
client = w.client(45, rate=20, hosts=hosts)


def during_a_cut_of(host, query):
    time.sleep(8)
    if not CONTROL:
        w.cut_host(host)
    time.sleep(12)
    now = aligned(time.time_ns())
    shown = [
        w.ask(0, "requests/" + row["id"])
        for row in w.lines(0, f"requests?range={span(now - 9 * SECOND, now - 4 * SECOND)}{query}")
    ]
    w.heal(host)
    return [(json.loads(body), remark) for code, body, remark in shown if code == 200]


makers = [(r, remark) for r, remark in during_a_cut_of("worker-1", "") if r.get("jobs")]
runs = during_a_cut_of("web-1", "&origin=job")
client.wait()
makers and runs and w.final_past(time.time_ns()) or void("no jobs, or nothing became final")
untaken = [(r, remark) for r, remark in makers if r["jobs"][0]["state"] == "not_taken"]
unseen = [(r, remark) for r, remark in runs if r.get("producer_missing") == "not_seen"]
log(
    "once final:",
    sum(w.json(0, "requests/" + r["id"])["jobs"][0]["state"] == "ran" for r, _ in makers),
    "ran, and",
    sum(bool(w.json(0, "requests/" + r["id"])["producer"]) for r, _ in runs),
    "have a producer",
)
verdict(
    not untaken and not unseen,
    "no job denied while the host that ran or made it is late",
    (
        f"{len(untaken)} of {len(makers)} `not_taken` and {len(unseen)} of {len(runs)} `not_seen`;"
        f" {sum(not remark for _, remark in untaken + unseen)} of those answers have no Stitch-Note"
    ),
)
