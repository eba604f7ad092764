"""`why` with the id of a listed incident answers about other traffic at another time.

java_twice.tar.xz has the corpus's two recordings of the host `java` in `java_pool`, two days apart.
The stop between them is listed as an incident that has ended. Then other hosts send for 4 s.

CONTROL=1 leaves those hosts out.
"""

import time
from pathlib import Path

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    fleet_command,
    log,
    must,
    need,
    verdict,
)

must("tar", "-C", DIR, "-xf", Path(__file__).with_name("java_twice.tar.xz"))
cluster = Cluster(1, etcd=False)
must(STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", DIR / "a", DIR / "b")
need(cluster.settled(), "the audit did not catch up")
time.sleep(12)
if not CONTROL:
    start = cluster.json(0, "extent")["newest_ns"] // 10**9 + 48000
    load = "--hosts=3", "--seconds=4", "--rate=200", "--shape=lean", f"--start={start}"
    must(*fleet_command("z", *load), f"--output={DIR}/later")
    must(STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", DIR / "later")
    need(cluster.settled(), "the audit did not catch up")
rows = [row for row in cluster.lines(0, "incidents") if row["entry"] == "java"]
need(len(rows) == 1 and rows[0]["ended_ns"], f"one incident should have ended: {rows}")
why = cluster.json(0, f"why?incident={rows[0]['incident']}")
log("listed:", rows[0]["verdict"])
log("opened:", why["verdict"], "| note:", why["note"])
verdict(
    (why["entry"], why["state"]) == ("java", "stopped"),
    "java has stopped",
    (why["entry"], why["state"]),
)
