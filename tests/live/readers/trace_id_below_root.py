"""The gateway starts the W3C trace.

`otlp` exports each request under that id, but `show` and `requests --trace-id` deny that it exists.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.readers import Load, Receiver, web
from tests.live.support.script import CONTROL, log, need, verdict

cluster = Cluster(1, etcds=0)
receiver = Receiver()
web(cluster, "app-1", "app", 8002, flags=["--name-routes"])
web(cluster, "edge-1", "edge", 8001, 8002, "start-traces", flags=["--name-routes"])


def header():
    return {"traceparent": f"00-{os.urandom(16).hex()}-{os.urandom(8).hex()}-01"} if CONTROL else {}


made = len(Load([8001], ["/pay"], 20, 3, headers=header).wait())
time.sleep(3)
need(cluster.cli("otlp", "--endpoint", receiver.url).returncode == 0, "otlp failed")
shown = {
    hop["trace_id"]
    for request in cluster.lines(0, "requests")
    for hop in request["hops"]
    if "trace_id" in hop
}
traces = [t for t in receiver.roots() if t in shown][:20]
need(len(traces) == 20, f"only {len(traces)} of {made} requests have a trace id")
missed = 0
for trace in traces:
    show, listed = cluster.cli("show", trace), cluster.cli(
        "requests", "--json", "--trace-id", trace
    )
    missed += show.returncode != 0 or len(listed.stdout.splitlines()) != 1
log("show:", show.returncode, show.stderr.strip())
log("requests:", listed.returncode, listed.stderr.strip())
verdict(
    missed == 0,
    f"{missed} of {len(traces)} trace ids that otlp exported and `requests` prints are not found",
)
