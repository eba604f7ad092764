"""Presses stitchers' memory, and fails if one's peak passes its limit. A JSON line per case."""

import argparse
import http.client
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lab.rig.cluster import Cluster
from lab.rig.members import Member
from lab.rig.programs import STITCH, STITCH_LAB

FLEET = "fleet --threads=3 --truth-every=1000000 --seconds=15"
READERS = 100


@dataclass
class Case:
    load: str  # A command of stitch-lab that records it.
    nodes: int = 1
    memory_mb: int = 512
    kill_after: int = 0  # Seconds into a replay in real time. Otherwise it is at full speed.
    question: str = ""


CASES = {
    "least": Case(f"{FLEET} --hosts=9", nodes=3, memory_mb=64),
    "backlog": Case(f"{FLEET} --hosts=12 --shape=lean", nodes=3),
    "hosts": Case(f"{FLEET} --hosts=1000 --rate=2000", nodes=3, kill_after=8),
    "threads": Case("crowd --hosts=12 --threads=20000 --request=5s --length=20s"),
    "slow": Case("crowd --hosts=60 --threads=2000 --calls=5 --request=20s --length=45s"),
    "very-slow": Case("crowd --hosts=12 --threads=5000 --calls=50 --request=50s --length=110s"),
    "far-too-small": Case(
        "crowd --hosts=4 --threads=10000 --request=2s --length=5s", memory_mb=128
    ),
    "recovery": Case(
        "crowd --hosts=60 --threads=2000 --request=20s --length=45s", nodes=3, kill_after=30
    ),
    "lists": Case(f"{FLEET} --hosts=12 --shape=lean", nodes=3, question="requests"),
    "slowest": Case(f"{FLEET} --hosts=12 --shape=lean", nodes=3, question="requests?slowest=10000"),
}


def read_slowly(node: Member, question: str) -> bool:
    """Whether it was served."""
    try:
        with closing(http.client.HTTPConnection(node.http, timeout=120)) as connection:
            connection.request("GET", f"/api/v1/{question}")
            if (reply := connection.getresponse()).status != 200:
                return False
            time.sleep(8)
            return bool(reply.read(20 << 20))
    except (OSError, http.client.HTTPException):
        return False


def measure(folder: Path, case: Case) -> dict[str, Any]:
    recordings = folder / "recordings"
    record = [STITCH_LAB, *case.load.split(), f"--output={recordings}"]
    subprocess.run(record, check=True, capture_output=True)
    row: dict[str, Any] = {"limit_mb": case.memory_mb}
    peaks = []
    flags = [f"--memory={case.memory_mb}M", "--disk=2G"]
    with Cluster(folder / "cluster", case.nodes, flags) as cluster:
        speed = 1 if case.kill_after else "max"
        replay = [STITCH, "replay", f"--cluster={cluster.address}", f"--speed={speed}"]
        with subprocess.Popen([*replay, str(recordings)], stdout=subprocess.DEVNULL):
            if case.kill_after:
                time.sleep(case.kill_after)
                peaks.append(cluster.nodes[0].peak_resident_bytes())
                cluster.nodes[0].kill()
                time.sleep(4)
                cluster.nodes[0].start()
        audit = cluster.settle(600)
        if case.question:
            with ThreadPoolExecutor(READERS) as pool:
                served = pool.map(
                    lambda _: read_slowly(cluster.nodes[0], case.question), range(READERS)
                )
                row["served"] = sum(served)
        peaks += [node.peak_resident_bytes() for node in cluster.nodes]
    return row | {
        "peak_mb": max(peaks) >> 20,
        "held": max(peaks) <= case.memory_mb << 20 and audit["balanced"],
        "balanced": audit["balanced"],
        "over_limit_share": round(audit["unmatched"]["over_limit"] / audit["acknowledged"], 3),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python3 -m lab.faults.memory", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    held = True
    for name in parser.parse_args().cases:
        with tempfile.TemporaryDirectory(prefix=f"stitch-memory-{name}-") as scratch:
            row = measure(Path(scratch), CASES[name])
        print(json.dumps({"case": name} | row), flush=True)
        held &= row["held"]
    sys.exit(0 if held else 1)
