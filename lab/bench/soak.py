"""Runs a cluster under a live fleet and questions, and says whether its memory stays flat."""

import argparse
import json
import statistics
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.request import urlopen

from lab.bench.inputs import fleet_command
from lab.grade.truth import Json
from lab.rig.cluster import Cluster
from lab.rig.members import Member

# The last quarter of the run may stand this far above the second.
ALLOWED_GROWTH = 1.10


def sample(node: Member) -> dict[str, int]:
    proc = Path(f"/proc/{node.pid}")
    status = dict(line.split(":", 1) for line in (proc / "status").read_text().splitlines())
    with urlopen(f"http://{node.http}/metrics") as reply:
        heap = reply.read().decode().partition("\nstitch_heap_bytes ")[2].split()[0]
    return {
        "heap_mb": int(float(heap)) >> 20,
        "anon_mb": int(status["RssAnon"].split()[0]) >> 10,
        "file_mb": int(status["RssFile"].split()[0]) >> 10,
        "threads": int(status["Threads"]),
        "open_files": len(list((proc / "fd").iterdir())),
        "stored_files": len(list(node.data.iterdir())),
    }


def ask(cluster: Cluster, node: Member) -> bool:
    """What an open page and a user would ask. Returns whether all of it was answered."""
    try:
        cluster.run("why", "--range=-15m..now", node=node)
        cluster.run("windows", "--range=-15m..now", node=node)
        for request in cluster.lines("requests", "--range=-8s..-6s", "--slowest=1", node=node):
            cluster.run("show", request["id"], node=node)
    except RuntimeError as error:
        print(error, file=sys.stderr)
        return False
    return True


def by_quarter(rows: list[Json], field: str) -> list[float]:
    """The median of the largest node."""
    size = max(1, len(rows) // 4)
    quarters = [rows[i * size : (i + 1) * size] or rows for i in range(4)]
    return [statistics.median(max(row[field]) for row in quarter) for quarter in quarters]


def soak(cluster: Cluster, options: argparse.Namespace) -> list[Json]:
    seconds = options.minutes * 60
    command = fleet_command(
        cluster=cluster.address, hosts=options.hosts, rate=options.rate, seconds=seconds, threads=2
    )
    rows: list[Json] = []
    begun = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as fleet:
        while (now := time.monotonic() - begun) < seconds - options.period:
            if fleet.poll() is not None:
                raise RuntimeError("the fleet ended early")
            if options.kill_at and now > options.kill_at and len(cluster.nodes) == options.nodes:
                cluster.nodes.pop().kill()
            answered = now < 10 or ask(cluster, cluster.nodes[len(rows) % len(cluster.nodes)])
            samples = [sample(node) for node in cluster.nodes]
            row: Json = {field: [each[field] for each in samples] for field in samples[0]}
            rows.append({"seconds": round(now), "answered": answered} | row)
            print(json.dumps(rows[-1]), flush=True)
            time.sleep(options.period)
    return rows


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.soak", description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, default=30)
    parser.add_argument("--rate", type=int, default=300_000, help="events/s of a host")
    parser.add_argument("--disk", default="1G", help="for each stitcher")
    parser.add_argument("--kill-at", type=float, help="kill a stitcher after so many seconds")
    parser.add_argument("--period", type=float, default=10, help="seconds between samples")
    options = parser.parse_args()
    with (
        TemporaryDirectory(prefix="stitch-soak-") as scratch,
        Cluster(Path(scratch) / "c", options.nodes, [f"--disk={options.disk}"]) as cluster,
    ):
        rows = soak(cluster, options)
        balanced = cluster.settle()["balanced"]
    fields = "heap_mb", "anon_mb", "file_mb", "open_files"
    quarters = {field: by_quarter(rows, field) for field in fields}
    flat = all(values[3] <= ALLOWED_GROWTH * values[1] for values in quarters.values())
    unanswered = sum(not row["answered"] for row in rows)
    print(json.dumps(quarters | {"flat": flat, "balanced": balanced, "unanswered": unanswered}))
    return 0 if flat and balanced and not unanswered else 1


sys.exit(main())
