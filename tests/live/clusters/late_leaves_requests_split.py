"""Each request calls the database and then works for 5 s more. The database's collector is cut off,
and 6 s later the web server's, both for longer than --wait-for-hosts. Once both have sent
everything, --late and `show` must give each request whole, once. CONTROL=1: both are cut off at the
same moment.
"""

import json
import time

from tests.live.support.world import CONTROL, World, log, read_lines, verdict, void

hosts = ["web-1", "db-1"]
w = World(3, etcds=1, flags=["--wait-for-hosts=5s"])
w.trace(hosts + ["api-1"])  # The third is idle, and gets through.
client = w.client(35, rate=10, shape="tail", hosts=hosts)
time.sleep(10)
w.cut_host("db-1")
time.sleep(0 if CONTROL else 6)
w.cut_host("web-1")
time.sleep(14)
w.heal("db-1")
w.heal("web-1")
client.wait()
w.final_past(time.time_ns()) or void("nothing became final")
{x["host"] for x in w.json(0, "audit")["supplements"]} == set(hosts) or void(
    "not those two supplements"
)
made, rows = len(read_lines("client.jsonl")), w.lines(0, "requests?late=true&origin=all")
split, extra = [r for r in rows if r["hops"][0]["tier"] == "web" and len(r["hops"]) < 2], [
    r for r in rows if r["hops"][0]["tier"] == "db"
]
shown = [w.ask(0, "requests/" + r["id"]) for r in split]
log(
    "notes of `show`:",
    {remark for _, _, remark in shown},
    "; of the list:",
    w.ask(0, "requests?late=true&origin=all")[2],
)
verdict(
    len(rows) == made and not split,
    f"{made} whole requests with --late",
    (
        f"{len(rows)}: {len(split)} lack the database's hop"
        f" ({sum(len(json.loads(body)['hops']) < 2 for _, body, _ in shown)} in `show` too), and"
        f" {len(extra)} such hops are requests of their own"
    ),
)
