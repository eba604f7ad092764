"""A database host's collector is cut off for 70 s, while its application goes on.

CONTROL=1: for only the last 15 s of those. Calls to it must stay `unknown`, their requests must
not be `complete`, and `otlp --provisional` must send them whole.
"""

import time

from tests.live.support.chain import SECOND, Chain, aligned, span
from tests.live.support.plans import await_final
from tests.live.support.readers import Receiver, fields, inside
from tests.live.support.script import CONTROL, STITCH, log, need, spawn, verdict


hosts = ["web-1", "db-1"]
cluster = Chain(3, etcds=1)
cluster.trace(hosts)
receiver = Receiver()
export = "otlp", "--cluster", cluster.addrs, "--endpoint", receiver.url, "--follow", "--provisional"
spawn([STITCH, *export], "otlp")
client = cluster.client(74, rate=20, hosts=hosts)
time.sleep(3 + 55 * CONTROL)
cluster.cut_host("db-1")
time.sleep(70 - 55 * CONTROL)
now = aligned(time.time_ns())
recent = span(now - 7 * SECOND, now - 3 * SECOND)
rows, edges = cluster.lines(0, "requests?range=" + recent), cluster.lines(
    0, "services?range=" + recent
)
need(rows and "db-1" in cluster.json(0, "status")["waiting_for"], "no provisional requests")
external = sum(any(part["kind"] == "external" for part in r["blame"]) for r in rows)
complete = sum(not r["doubts"] and len(r["hops"]) < 2 for r in rows)
log("services:", [(e["caller"], e["callee"], e["traced"], e["calls"]) for e in edges])
log("profile:", cluster.lines(0, "profile?range=" + recent)[0]["text"])
cluster.heal()
client.wait()
await_final(cluster)
time.sleep(2.5)
whole = {r["trace_id"] for r in cluster.lines(0, "requests") if len(r["hops"]) == 2}
servers = {}
for resource in inside(receiver.bodies, 1):
    attributes = [dict(fields(each)) for each in inside(inside([resource], 1), 1)]
    host = next(each[2] for each in attributes if each[1] == b"host.name")
    for sent in map(dict, map(fields, inside(inside([resource], 2), 2))):
        if sent.get(6) == 2:  # A server's span.
            servers.setdefault(sent[1].hex(), set()).add(host)
partial = sum(len(servers[trace]) < 2 for trace in whole & set(servers))
verdict(
    not external + complete + partial,
    f"of {len(rows)} provisional requests, {external} blame `external` and {complete} are complete "
    f"without the database; {partial} of {len(servers)} were exported without its span",
)
