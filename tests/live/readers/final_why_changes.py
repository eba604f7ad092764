"""`why` on a range with no traffic before it says `final`, and later gives another verdict for the
same question.

CONTROL=1: there is traffic before the range.
"""

import json
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, span_of, web
from tests.live.support.script import CONTROL, log, verdict, write

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001)


def traffic(sleep, seconds):
    write("set-8001", json.dumps({"*": {"sleep": sleep}}))
    time.sleep(0.5)
    Load([8001], ["/"], 100, seconds, threads=16).wait()


if CONTROL:
    traffic(0.001, 10)
t = time.time()
traffic(0.05, 6)
asked = span_of(t, time.time() + 0.5)
time.sleep(4)


def ask():
    answer = json.loads(cluster.cli("why", "--json", "--range", asked).stdout)
    log("final" if answer["final"] else "provisional", answer["state"], answer["verdict"])
    return answer


first = ask()
traffic(0.001, 10)
time.sleep(4)
second = ask()
verdict(
    not first["final"] or first == second,
    f"a final answer said {first['state']}, and the same question now gives {second['state']}",
)
