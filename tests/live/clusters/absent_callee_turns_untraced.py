"""The database's collector is cut off for longer than --wait-for-hosts, while the database goes on
answering. `services` and the counters must not call it an untraced address, as they do not while
the same windows are provisional. CONTROL=1: the cut is shorter than the wait. WAIT=90 uses the
default wait.
"""

import os
import time

from tests.live.support.world import (
    CONTROL,
    SECOND,
    World,
    aligned,
    log,
    read_lines,
    span,
    verdict,
    void,
)

WAIT, hosts = int(os.environ.get("WAIT", 15)), ["web-1", "db-1"]
w = World(3, etcds=1, flags=[f"--wait-for-hosts={WAIT + 30 * CONTROL}s"])
w.trace(hosts)
client = w.client(10 + WAIT + 15, rate=20, hosts=hosts)


def edges(when):
    return [
        (e["callee"], e["traced"], e["calls"])
        for e in w.lines(0, "services?range=" + when)
        if e["caller"] == "web"
    ]


def counters():
    return {
        line.split('callee="')[1].split('"')[0]: int(float(line.split()[-1]))
        for line in w.ask(0, "/metrics")[1].splitlines()
        if line.startswith("stitch_call_duration_seconds_count")
    }


time.sleep(10)
w.cut_host("db-1")
when = span(aligned(time.time_ns()) + 2 * SECOND, aligned(time.time_ns()) + 7 * SECOND)
time.sleep(11)
log("while provisional:", edges(when), counters())
time.sleep(WAIT - 11)
for _ in range(3):
    time.sleep(3)
    counters()
log("later:", edges(when), counters())
w.heal("db-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
final, counted, made = edges(when), counters(), len(read_lines("client.jsonl"))
verdict(
    all(callee == "db" and traced for callee, traced, _ in final) and list(counted) == ["db"],
    f"only calls to the tier db, {made} in the counters",
    f"the final edges {final}, and the counters {counted}",
)
