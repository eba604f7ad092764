"""With `#host=`, the map of tiers divides all hosts' time by one host's count of requests.

CONTROL=1 names no host.
"""

import re
import statistics

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, open_page
from tests.live.support.script import CONTROL, verdict

MILLISECONDS = {"ns": 1e-6, "µs": 1e-3, "ms": 1, "s": 1e3}

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 12, 20, *LEAN, "--flat-out", "--start=1767225600").wait()
cluster.settle()
host = cluster.lines(0, "requests?slowest=1")[0]["hops"][1]["host"]
question = "range=1767225612..1767225618" + ("" if CONTROL else f"&host={host}")
mean = statistics.mean(r["latency_ns"] for r in cluster.lines(0, f"requests?{question}")) / 1e6
page = open_page(question)
page.see(".tiers .tier", "own")
labels = re.findall(r"([\d.]+) (\S+) own", " ".join(page.texts(".tiers .tier text")))
shown = sum(float(number) * MILLISECONDS[unit] for number, unit in labels)
verdict(shown < 1.05 * mean, f"requests take {mean:.1f} ms, and their tiers {shown:.1f} ms")
