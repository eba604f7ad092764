"""A server has 1,000 endpoints. Each answer about one must count what `requests` lists.

CONTROL=1: it has 125.
"""

import itertools
import time
import urllib.parse
from collections import Counter

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, span_of, web
from tests.live.support.script import CONTROL, log, need, stop, verdict

WORDS = "cart home search login admin order status health report info".split()[
    : 5 if CONTROL else 10
]
PATHS = ["/" + "/".join(parts) for parts in itertools.product(WORDS, repeat=3)]

cluster = Cluster()
collector = web(cluster, "web-1", "web", 24000, flags=["--name-routes"])
began = int(time.time())
Load([24000], PATHS, 3000, 30, threads=16).wait()
stop([collector])
cluster.settle()
span = f"range={span_of(began + 15, began + 28)}"
requests, times = Counter(), Counter()
for request in cluster.lines(0, f"requests?brief=true&{span}"):
    requests[request["endpoint"]] += 1
    times[request["endpoint"]] += request["latency_ns"]
need(len(requests) > 0.9 * len(PATHS), f"only {len(requests)} endpoints")

(entry,) = cluster.json(1, f"heatmap?{span}")["entries"]
listed = {each["endpoint"]: each["requests"] for each in entry["endpoints"]}
wrong = Counter(heatmap=sum(listed.get(name) != count for name, count in requests.items()))
for each in cluster.json(2, f"why?{span}")["endpoints"]:
    wrong["endpoints of why"] += each["range"]["requests"] != requests[each["endpoint"]]
for name in sorted(requests)[:: len(requests) // 10]:
    query = f"{span}&endpoint={urllib.parse.quote(name)}"
    why = cluster.json(0, f"why?{query}")
    wrong["why"] += not why or why["range"]["requests"] != requests[name]
    wrong["blame"] += sum(row["ns"] for row in cluster.lines(1, f"blame?{query}")) != times[name]
    windows = cluster.lines(2, f"windows?{query}")
    wrong["windows"] += sum(window["requests"] for window in windows) != requests[name]
log(f"{requests.total()} requests of {len(requests)} endpoints")
verdict(not +wrong, f"wrong counts: {dict(wrong)}")
