"""With late=true, calls that a traced client made to a late host count as users' requests,
unmarked.

download_takes_calls.tar.xz is from tests/corpus/graphs. Its host `store` is silent until the
other's windows are stored, and then sends everything.

CONTROL=1 sends both hosts together.
"""

import json
from collections import Counter
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    log,
    must,
    need,
    spawn,
    until,
    verdict,
)

must("tar", "-C", DIR, "-xf", Path(__file__).with_name("download_takes_calls.tar.xz"))
store = next(DIR.rglob("store.stitch"))
others = [one for one in DIR.rglob("*.stitch") if one != store]
cluster = Cluster(1, ["--wait-for-hosts=1s"], etcd=False)
replay = STITCH, "replay", f"--cluster={cluster.addrs}"
if not CONTROL:
    slow = spawn("slow", *replay, "--speed=0.0001", store)
    until(20, lambda: cluster.status()["hosts"], "the late host")
    must(*replay, "--speed=max", *others)
    until(30, lambda: len(cluster.status()["hosts"]) == 1, "windows to be stored without it")
    slow.kill()
    slow.wait()
must(*replay, "--speed=max", store, *others * CONTROL)
need(cluster.settled(), "the audit did not catch up")
offline = must(
    STITCH, "requests", "--json", "--origin=all", *(f"--input={one}" for one in [store, *others])
)
true = Counter(json.loads(line)["origin"] for line in offline.splitlines())
got = cluster.lines(0, "requests?late=true&origin=all")
unmarked = sum(one["origin"] == "outside" and not one["doubts"] for one in got)
log(dict(true), dict(Counter(one["origin"] for one in got)))
verdict(
    unmarked <= true["outside"],
    f"{true['outside']} requests from outside",
    f"{unmarked} with no doubt",
)
