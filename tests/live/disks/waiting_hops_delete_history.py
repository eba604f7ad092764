"""Many slow requests at once make a stitcher delete its stored results, which take a tenth of
--disk.

Twelve hosts have 200 requests of 20 s each, with 100 calls. No host's checkpoint is near a tenth of
--disk, and the file system has room.

CONTROL=1 sends as many calls in requests of 2 s, so that few hops wait. NODES=3 runs a cluster.
"""

import os
import time

from lab.rig.programs import STITCH
from tests.live.support.stitchers import (
    CONTROL,
    DIR,
    LAB,
    Cluster,
    fleet_command,
    log,
    must,
    need,
    spawn,
    verdict,
)

DISK = 64 << 20
OLD = "range=1767224990..1767225130"
nodes = int(os.environ.get("NODES", 1))
history = "--hosts=3", "--seconds=120", "--rate=20000", "--shape=lean", "--start=1767225000"
must(*fleet_command("old", *history), f"--output={DIR}/old")
shape = ("--calls=10", "--request=2s") if CONTROL else ("--calls=100", "--request=20s")
must(LAB, "crowd", f"--output={DIR}/crowd", "--hosts=12", "--threads=200", "--length=24s", *shape)
cluster = Cluster(nodes, [f"--disk={DISK}B"], etcd=nodes > 1)


def files(prefix):
    found = []
    for file in cluster.data(0).glob(prefix + "*"):
        try:
            found.append(file.stat().st_size)
        except OSError:
            pass
    return found


def kept():
    """The history's requests and windows, and the answer's note."""
    _, body, note = cluster.get(0, f"requests?brief=true&{OLD}")
    return body.count('"id"'), len(cluster.lines(0, f"windows?{OLD}") or []), note


must(STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", DIR / "old")
need(cluster.settled(), "the history did not become final")
before = kept()
log(f"{before[0]} requests in {before[1]} final windows")
replay = spawn("replay", STITCH, "replay", f"--cluster={cluster.addrs}", DIR / "crowd")
stored = checkpoint = 0
deadline = time.monotonic() + 50
while time.monotonic() < deadline and (replay.poll() is None or not cluster.settled(0)):
    stored = max(stored, sum(sum(files(f"result-{kind}")) for kind in ("kept", "graphs", "rollup")))
    # A file holds whole checkpoints, so none is larger than this.
    checkpoint = max(checkpoint, *files("checkpoints"), 0)
    time.sleep(0.2)
after = kept()
log(
    f"stored results took at most {stored / DISK:.0%} of --disk, and a checkpoint"
    f" {checkpoint / DISK:.0%}"
)
need(stored < 0.4 * DISK and checkpoint < DISK / 10, "an exception of the manual applies")
log(after[2])
verdict(after[:2] == before[:2], f"{before[:2]} requests and windows", after[:2])
