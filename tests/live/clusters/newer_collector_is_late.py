"""One of two hosts has a collector of this release while the stitcher is of 0.2.0.

After the upgrade `--late` must list all its requests, and the windows must say that they lack it.
CONTROL=1: the stitcher is of this release from the start.
"""

import time

from lab.rig.processes import stop
from tests.live.support.cluster import Cluster
from tests.live.support.plans import await_final
from tests.live.support.readers import span_of
from tests.live.support.script import CONTROL, STITCH, released, verdict
from tests.live.support.upkeep import Host, restart

first = STITCH if CONTROL else released("1a6a978")
cluster = Cluster(1, etcds=0, program=first)
other = Host(cluster, "other", 8002).collect(program=first)
web = Host(cluster, "web", 8001).collect(program=first)
time.sleep(2)
stop(web.collector)
web.collect()
time.sleep(2)
web.load()
time.sleep(12)
web.rest()
time.sleep(2)

stop(other.collector)
stop(cluster.node[0])
cluster.program = STITCH
restart(cluster)
await_final(cluster)
stop(web.collector)
late = cluster.settle()["unmatched"]["late"]
span = span_of(web.done[0] - 1, web.done[-1] + 1)
answer = cluster.cli("requests", f"--range={span}", "--origin=all", "--json")
listed = len(answer.stdout.splitlines())
whole = cluster.cli("requests", f"--range={span}", "--origin=all", "--json", "--late")
with_late = len(whole.stdout.splitlines())
verdict(
    with_late == len(web.done) and (listed == with_late or "stored without" in answer.stderr),
    f"{listed} and with --late {with_late} of {len(web.done)} requests, {late} late events, "
    f"note {answer.stderr.strip()!r}",
)
