"""With --silence-limit, a cut between the cluster and all of its hosts makes windows final without
them.

Six hosts are cut off together for 15 s. Three get through again, and the others 3 s later.

CONTROL=1 gives the same time to --wait-for-hosts, whose timer stands while no host gets through.
LATE=1 does that too, and one host is 4 s behind the others when the cut begins.
"""

import json
import os
import time

from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    fleet_command,
    log,
    must,
    need,
    nft,
    spawn,
    verdict,
)

LATE = bool(os.environ.get("LATE"))
cluster = Cluster(3, ["--wait-for-hosts=10s" if CONTROL or LATE else "--silence-limit=10s"])
start = int(time.time()) + 3.005
load = "--hosts=3", "--seconds=35", "--rate=2000", "--shape=lean", f"--start={start}"
fleets = []
for i in range(2):
    command = fleet_command(f"f{i}", *load, f"--network={i}")
    late = ["--hold-back=4"] if LATE and i == 1 else []
    fleets.append(spawn(f"f{i}", *command, *late, f"--cluster={cluster.addrs}", group=23000 + i))
time.sleep(max(start + 8 - time.time(), 0))
chain = "table inet t%d { chain o { type filter hook output priority 0; meta skgid %d drop\n}\n}\n"
nft("".join(chain % (i, 23000 + i) for i in range(2)))
time.sleep(15)
log("at the end of the cut:", {one["host"]: one["state"] for one in cluster.status()["hosts"]})
must("nft", "delete", "table", "inet", "t0")
time.sleep(3)
must("nft", "delete", "table", "inet", "t1")
need(all(fleet.wait() == 0 for fleet in fleets), "a fleet failed")
audit = cluster.settled()
need(audit and audit["balanced"], "the audit did not catch up")
windows = cluster.lines(0, f"windows?range={start - 5}..now")
stored = sum(one["requests"] for one in windows if one["final"])
made = sum(json.loads((DIR / f"f{i}.out").read_text())["requests"] for i in range(2))
log(sum(bool(one["sealed_without"]) for one in windows), "final windows lack a host")
late = audit["unmatched"]["late"]
verdict((stored, late) == (made, 0), f"{made} requests and no late event", f"{stored} and {late}")
