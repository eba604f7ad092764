"""The web server's collector is cut off for longer than --wait-for-hosts, and then sends
everything. `show` must give a request of that time whole, by its trace id or by the id under which
it is stored. CONTROL=1: the database's collector is cut off instead.
"""

import json
import time

from tests.live.support.world import CONTROL, SECOND, World, log, read_lines, verdict, void

hosts = ["web-1", "db-1"]
w = World(3, etcds=1, flags=["--wait-for-hosts=5s"])
w.trace(hosts)
client = w.client(26, rate=10, hosts=hosts)
time.sleep(6)
w.cut_host(absent := hosts[CONTROL])
time.sleep(14)
w.heal(absent)
client.wait()
w.final_past(time.time_ns()) and (late := w.json(0, "audit")["supplements"]) or void(
    "no supplement"
)
traces = [
    c["trace"]
    for c in read_lines("client.jsonl")
    if late[0]["from_ns"] + 2 * SECOND < c["start"] < late[0]["to_ns"] - 2 * SECOND
][:20]


def shown(name, *flags):
    done = w.cli("show", "--json", *flags, name)
    return json.loads(done.stdout) if done.returncode == 0 else {"hops": [], "id": name}


whole = sum(
    len(r["hops"]) == 2
    for trace in traces
    for r in w.lines(0, "requests?late=true&trace_id=" + trace)
)
by_trace = [shown(trace) for trace in traces]
by_id, with_flag = [shown(r["id"]) for r in by_trace], [
    json.loads(w.ask(0, f"requests/{trace}?late=true")[1]) for trace in traces
]
log(
    "an answer:",
    {k: by_trace[0].get(k) for k in ("origin", "final", "latency_ns", "doubts")},
    [h["host"] for h in by_trace[0]["hops"]],
    w.ask(0, "requests/" + traces[0])[2],
)
counts = [sum(len(r.get("hops", [])) == 2 for r in rows) for rows in (by_trace, by_id, with_flag)]
verdict(
    min(counts[:2]) == len(traces) > 0,
    f"{len(traces)} whole requests, as `requests --late` has {whole}",
    "{} by trace id, {} by the stored id, and {} with late=true".format(*counts),
)
