"""`stacks` and `samples` have no Stitch-Note for a range that has partly expired.

CONTROL=1 asks `blame`.
"""

import http.client

from tests.live.support.cluster import HTTP_PORT, Cluster
from tests.live.support.script import CONTROL, until, verdict

cluster = Cluster(1, etcds=0, disk="16M", flags=["--keep-summaries=8s"])
cluster.fleet("f", 3, 60, "--shape=lean", "--rate=30000", "--incident=none")
until(lambda: (cluster.json(0, "extent?range=10m") or {}).get("note"), 50, "results to expire")
silent = []
for question in ["blame"] if CONTROL else ["stacks", "samples"]:
    link = http.client.HTTPConnection("127.0.0.1", HTTP_PORT)
    link.request("GET", f"/api/v1/{question}?range=10m")
    if not link.getresponse().getheader("Stitch-Note"):
        silent.append(question)
verdict(not silent, f"answers with no note: {silent}")
