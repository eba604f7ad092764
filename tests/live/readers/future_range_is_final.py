"""`why` is asked about a range that ends in 30 s, and has had a short rise. Then a worse one comes.

An answer that says `final` must not change.

CONTROL=1: the range has ended, and is final, when it is first asked about.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, span_of, web
from tests.live.support.script import CONTROL, log, need, verdict, write


def slow(delay, seconds):
    write("set-8001", json.dumps({"*": {"sleep": delay}}))
    time.sleep(seconds)


cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)
load = Load([8001], ["/pay"], 20, 95, threads=24)
slow(0.02, 20)
begin = time.time()
slow(0.02, 5)
slow(0.3, 8)
slow(0.02, 20)
question = f"why?range={span_of(begin, time.time() + (-5 if CONTROL else 30))}"
first = cluster.json(0, question)
need(first["state"] == "rise", "no rise was seen")
slow(1, 20)
slow(0.02, 0)
load.wait()
cluster.late()
second = cluster.json(0, question)
for answer in first, second:
    log(answer["final"], answer["range"], answer["verdict"], answer.get("note"))
verdict(
    not first["final"] or first["verdict"] == second["verdict"],
    f"final was {first['final']}: {first['verdict'][:20]!r} became {second['verdict'][:20]!r}",
)
