"""The worker's collector is stopped with SIGTERM for 25 s, as for an upgrade, while the worker goes
on with a Redis stream. Every job begins within milliseconds, so no answer, metric or incident may
tell of a backlog. HOW=kill kills the collector. HOW=cut cuts it off for 25 s more than
--wait-for-hosts, which is WAIT (5 s). CONTROL=1: no fault.
"""

import os
import time

from tests.live.support.world import (
    CONTROL,
    KILL,
    TERM,
    World,
    kill,
    log,
    read_lines,
    verdict,
    void,
)

os.environ["QUEUE"] = "stream"
HOW, WAIT, hosts = (
    os.environ.get("HOW", "term"),
    int(os.environ.get("WAIT", 5)),
    ["web-1", "db-1", "worker-1"],
)
away = 25 + WAIT * (HOW == "cut")
w = World(3, etcds=1, flags=[f"--wait-for-hosts={WAIT}s"] * (HOW != "term"))
w.trace(hosts)
client = w.client(15 + away + 12, rate=30, hosts=hosts)
time.sleep(15)
if not CONTROL:
    w.cut_host("worker-1") if HOW == "cut" else kill(
        w.collectors["worker-1"], TERM if HOW == "term" else KILL
    )
time.sleep(away)
why, metrics = w.json(0, "why"), [
    line
    for line in w.ask(0, "/metrics")[1].splitlines()
    if line.startswith("stitch_verdict_backlog_seconds")
]
log("why:", why["state"], "|", why["verdict"], "| doubts:", why["doubts"], "| note:", why["note"])
log("metrics:", metrics)
if not CONTROL:
    w.heal("worker-1") if HOW == "cut" else w.collect("worker-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
jobs, backlogs = read_lines("jobs.jsonl"), [
    x["verdict"] for x in w.lines(0, "incidents") if x["state"] == "backlog"
]
longest = max(j["start"] - j["put"] for j in jobs) / 1e6
len(jobs) > 100 and longest < 400 or void("the worker did fall behind")
verdict(
    why["state"] != "backlog" and not metrics and not backlogs,
    f"no backlog, as none of {len(jobs)} jobs waited over {longest:.0f} ms",
    f"the state `{why['state']}`, {len(metrics)} metric of a backlog, and the incidents {backlogs}",
)
