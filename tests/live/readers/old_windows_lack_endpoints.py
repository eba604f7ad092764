"""0.2.0 told 64 endpoints apart. An answer about its windows must be whole, or say that it is not.

CONTROL=1: the windows are sealed by this release.
"""

import itertools
import signal
import time
from collections import Counter
from urllib.parse import quote

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, span_of, web
from tests.live.support.script import CONTROL, STITCH, kill, released, stop, until, verdict

WORDS = "cart home search login admin order".split()
PATHS = ["/" + "/".join(parts) for parts in itertools.product(WORDS, repeat=3)]

cluster = Cluster(1, etcds=0, program=STITCH if CONTROL else released("1a6a978"))
collector = web(cluster, "web-1", "web", 24000, flags=["--name-routes"])
began = int(time.time())
Load([24000], PATHS, 600, 20, threads=8).wait()
stop([collector])
kill(cluster.node[0], signal.SIGTERM)
cluster.program = STITCH
cluster.start(0)
until(lambda: cluster.ready(1), 30, "the stitcher")
cluster.settle()
old = span_of(began + 2, began + 17)
requests = Counter(r["endpoint"] for r in cluster.lines(0, f"requests?brief=true&range={old}"))
names = sorted(requests)[::20]
maps = {name: cluster.json(0, f"heatmap?range={old}&endpoint={quote(name)}") for name in names}
silent = sum(heat["requests"] != requests[name] and not heat["note"] for name, heat in maps.items())
verdict(not silent, f"{silent} of {len(names)} endpoints have too low a count, with no note")
