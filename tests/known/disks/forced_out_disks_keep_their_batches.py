"""Both stitchers of a stream are killed, and forced out as the manual says for a dead majority.
Their disks are sound, and they are started again. They must hand over what they acknowledged.

CONTROL=1: they are started again without having been forced out.
"""

import signal
import time

from tests.live.support.cluster import RPC_PORT, Cluster
from tests.live.support.script import CONTROL, err, kill, log, need, until, verdict
from tests.live.support.upkeep import Host, brief, within

cluster = Cluster(3)
host = Host(cluster, "web", 8000).collect().load(100)
time.sleep(8)
(row,) = cluster.json(0, "status")["hosts"]
pair = [int(row[role].rpartition(":")[2]) - RPC_PORT for role in ("owner", "follower")]
(left,) = {0, 1, 2} - set(pair)
for i in pair:
    kill(cluster.node[i])
for i in [] if CONTROL else pair:
    done = cluster.cli("drain", "--force", cluster.addr(i))
    need(done.returncode == 0, done.stderr)
time.sleep(5)
for i in pair:
    cluster.start(i)
for i in [] if CONTROL else pair:
    cluster.node[i].wait(60)
    log(err(cluster.node[i]).splitlines()[-1])
time.sleep(5)
host.rest()
time.sleep(1)
kill(host.collector, signal.SIGTERM)


def audit():
    return until(lambda: cluster.json(left, "audit"), 30, "an audit")


within(20, lambda: audit()["caught_up"] and audit()["open"] == 0)
reply = cluster.get(left, "requests?range=-20m..now&brief=true&late=true&origin=all")
need(reply.status == 200, reply.body)
log(brief(audit()), f"open {audit()['open']}; note: {reply.note}")
log(cluster.cli("status").stdout)
lost, listed = audit()["lost"]["copies_lost"], len(reply.lines())
verdict(
    lost == 0 and audit()["balanced"],
    f"{lost} acknowledged events are lost; {listed} of {len(host.done)} requests are listed",
)
