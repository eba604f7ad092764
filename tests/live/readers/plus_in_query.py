"""The API reads '+' in a query as a plus, though common HTTP libraries write a space so.

Answers are then wrong, with status 200.
"""

import time
import urllib.parse

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, web
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0)
web(cluster, "web-1", "web", 8001, flags=["--name-routes"])
began = time.time()
made = len(Load([8001], ["/pay"], 50, 4).wait())
time.sleep(3)


def encode(**words):
    return urllib.parse.urlencode(
        words, quote_via=urllib.parse.quote if CONTROL else urllib.parse.quote_plus
    )


def minute(t):
    return time.strftime("%Y-%m-%d %H:%M", time.gmtime(t))


need(len(cluster.lines(0, "requests")) == made, "not every request was traced")
wrong = []
for name, query in (
    ("endpoint", encode(endpoint="GET /pay")),
    ("range", encode(range=f"{minute(began - 600)}..{minute(began + 600)}")),
    ("range", encode(range=f"{minute(began + 600)}..")),
):
    want = 0 if query.endswith("..") else made
    reply = cluster.get(0, "requests?" + query)
    status, body = reply.status, reply.body
    got = len(body.splitlines()) if status == 200 else None
    log(
        f"requests?{query}: status {status}, {got} requests of {want}",
        body.strip() if status != 200 else "",
    )
    if status == 200 and got != want:
        wrong.append(f"{name} {got} for {want}")
verdict(not wrong, f"{len(wrong)} of 3 answers are wrong with status 200: {wrong}")
