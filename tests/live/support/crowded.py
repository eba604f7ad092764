"""A stitcher whose waiting hops need ten times its memory."""

import json
import re
import time
from dataclasses import dataclass
from pathlib import Path

from tests.live.support.cluster import Cluster
from tests.live.support.script import DIR, LAB, STITCH, err, kill, need, run, spawn, until

MEMORY_MB = 64


@dataclass
class Seen:
    memory: int = 0  # The most that it took, with its overflow.
    disk: int = 0
    recovered: bool = False  # It ran on and said why it waits. With more memory it had every event.


def outgrow(disk_mb: int) -> Seen:
    tape = f"{DIR}/tape"
    load = "--hosts=6", "--threads=400", "--calls=100", "--request=20s", "--length=24s"
    need(run(LAB, "crowd", f"--output={tape}", *load).returncode == 0, "no recordings")
    offline = json.loads(run(STITCH, "audit", f"--input={tape}", "--json").stdout)
    cluster = Cluster(1, memory=f"{MEMORY_MB}M", disk=f"{disk_mb}M")
    node, seen = cluster.node[0], Seen()
    replay = spawn([STITCH, "replay", f"--cluster={cluster.addrs}", "--speed=max", tape], "replay")
    end = time.monotonic() + 45  # The replay can end long before its hops are joined.
    while node.poll() is None and time.monotonic() < end:
        own = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())
        nodes = (cluster.json(0, "status") or {}).get("nodes", [])
        overflow = sum(told["overflow_bytes"] for told in nodes)
        seen.memory = max(seen.memory, (int(own[1]) << 10) + overflow)
        seen.disk = max(seen.disk, sum(told["disk_bytes"] for told in nodes))
        time.sleep(0.2)
    if node.poll() is None and cluster.json(0, "status") and "does not fit into" in err(node):
        kill(node)
        cluster.flags[0] = "--memory=1G"
        cluster.start(0)
        until(lambda: cluster.ready(1), 60, "the stitcher")
        seen.recovered = replay.wait(120) == 0 and cluster.settle() == offline
    return seen
