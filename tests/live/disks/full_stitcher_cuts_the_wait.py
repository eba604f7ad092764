"""One stitcher of four had a full file system when it was stopped. From then on the cluster waits
15 s for a silent host, not 90 s, though every disk in use is nearly empty.

CONTROL=1 stops it without filling its file system. RUNS=1 leaves it running, once its work has
moved.
"""

import os
import signal
import time

from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    Cluster,
    log,
    log_of,
    must,
    need,
    until,
    verdict,
)

folder = DIR / "small"
folder.mkdir()
must("mount", "-t", "tmpfs", "-o", "size=300M", "tmpfs", folder)
(DIR / "node3").symlink_to(folder / "data")
(folder / "data").mkdir(mode=0o700)
cluster = Cluster(4)
cut = "--cut-hosts=1", "--cut-from=35", "--cut-for=25"
fleet = cluster.fleet("f", "--hosts=3", "--seconds=65", "--rate=2000", "--shape=lean", *cut)
time.sleep(3)
if not CONTROL:
    must("fallocate", "-l", "100M", folder / "other")
    until(20, lambda: any(one["disk_full"] for one in cluster.status()["nodes"]), "the full disk")
time.sleep(2)
if not os.environ.get("RUNS"):
    cluster.kill(3, signal.SIGTERM)
time.sleep(40)
for one in cluster.status()["nodes"]:
    log(
        {
            key: one[key]
            for key in ("address", "live", "disk_full", "owned", "followed", "disk_bytes")
        }
    )
need(fleet.wait() == 0, "the fleet failed")
audit = cluster.settled()
need(audit and audit["balanced"], "the audit did not catch up")
log([line for i in range(4) for line in log_of(f"node{i}").splitlines() if "silent" in line])
without = sum(bool(one["sealed_without"]) for one in cluster.lines(0, "windows?range=-5m..now"))
late = audit["unmatched"]["late"]
verdict(
    late == 0,
    "a cut of 25 s changes nothing",
    f"{without} windows lack the host, and {late} events are late",
)
