"""Waiting hops of over 256 MiB must be stored, taken over and joined like any others.

CONTROL=1: no stitcher is killed.
"""

import json
import shutil
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import (
    CONTROL,
    LAB,
    STITCH,
    kill,
    log,
    need,
    run,
    spawn,
    until,
    verdict,
)

LARGE = 256 << 20
START = 1767225600


def residue(node):
    """Its largest. A file has one at most, since each is larger than a segment."""
    sizes = [0]
    for file in Path(cluster.data(node)).rglob("result-residue-*"):
        try:
            sizes.append(file.stat().st_size)
        except FileNotFoundError:
            continue
    return max(sizes)


def stored_seconds():
    return ((cluster.json(0, "status") or {}).get("stored_before_ns") or 0) / 1e9 - START


def digests(*source):
    lines = run(STITCH, "windows", "--json", *source, timeout=600).stdout.splitlines()
    return [(row["requests"], row["digest"]) for row in map(json.loads, lines)]


size = "--hosts=80", "--threads=1000", "--calls=50", "--request=4s", "--length=5s"
run(LAB, "crowd", "--output=in", *size, timeout=600).check_returncode()
clean = digests("--input=in")
cluster = Cluster(3, memory="32G", disk="16G", flags=["--linker-size=2G"])
spawn([STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", "in"], "replay")
# The first requests end after 4 s, and until then their callees pile up.
until(lambda: stored_seconds() >= 3, 600, "the seal")
need(stored_seconds() < 4 and sum(residue(i) > LARGE for i in range(3)) >= 2, "no large residue")
holder = max(range(3), key=residue)
log(f"node {holder} has a residue of {residue(holder) >> 20} MiB")
if not CONTROL:
    for i in range(3):
        kill(cluster.node[i])
    shutil.rmtree(cluster.data(holder))
    for i in range(3):
        cluster.start(i)
until(lambda: (cluster.json(0, "audit") or {}).get("caught_up"), 600, "the last window")
audit = cluster.json(0, "audit")
need(sum(requests for requests, _ in clean) >= 80_000, "too few requests")
same = digests(f"--cluster={cluster.addrs}") == clean
verdict(
    same and audit["balanced"] and not audit["unmatched"]["over_limit"],
    f"its windows {'equal' if same else 'differ from'} those of --input; {audit['unmatched']}",
)
