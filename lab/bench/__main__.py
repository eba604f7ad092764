"""Measures a cluster on this machine, checks its answers, and prints a JSON line per case."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.bench import inputs
from lab.bench.check import check
from lab.bench.watch import watch
from lab.cluster import Cluster
from lab.grade.truth import Json

# Hosts and seconds. A lean host serves far more requests, and each one is graded.
CASES = {"fleet": (60, 20), "lean": (12, 20), "real": (5, 30), "live": (30, 60)}


def replay(cluster: Cluster, folder: Path) -> Json:
    sent = cluster.json("replay", "--speed=max", str(folder))
    size = sum(path.stat().st_size for path in folder.glob("*.stitch"))
    return {"events": sent["sent"], "bytes": size}


def stream(cluster: Cluster, seconds: int, **options: object) -> Json:
    command = inputs.fleet_command(cluster=cluster.address, seconds=seconds, **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as fleet:
        timings = watch(cluster.address, seconds)
        totals = json.loads(fleet.communicate()[0])
    return {name: totals[name] for name in ("events", "bytes", "most_behind_ns")} | timings


def measure(case: str, options: argparse.Namespace, scratch: Path) -> Json:
    hosts = options.hosts or CASES[case][0]
    seconds = options.seconds or CASES[case][1]
    folder = (options.inputs or scratch) / f"{case}-{hosts}-{seconds}-{options.seed}"
    fleet = dict(hosts=hosts, seed=options.seed, truth_every=options.truth_every)
    fleet["incident"] = options.incident
    if case == "real" and not folder.exists():
        inputs.record_real(folder, options.seed, seconds)
    elif case != "live" and not folder.exists():
        inputs.simulate(folder, seconds=seconds, shape=case, **fleet)

    with Cluster(scratch / "cluster", options.nodes) as cluster:
        cpu = -sum(node.cpu_seconds() for node in cluster.nodes)
        begun = time.monotonic()
        if case == "live":
            row = stream(cluster, seconds, truth=folder, **fleet)
        else:
            row = replay(cluster, folder)
        cluster.settle(600)
        cpu += sum(node.cpu_seconds() for node in cluster.nodes)
        row |= {
            "seconds": round(time.monotonic() - begun, 1),
            "resident_mb": [node.resident_bytes() >> 20 for node in cluster.nodes],
            "bytes_per_event": round(row.pop("bytes") / row["events"], 2),
            "m_events_per_cpu_s": round(row["events"] / cpu / 1e6, 2),
        }
        return (
            {"case": case} | row | check(cluster.address, folder, row["events"], not options.quick)
        )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, help="simulated hosts, in place of each case's own")
    parser.add_argument("--seconds", type=int, help="in place of each case's own")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--incident", default="lock", help="as for `stitch-lab fleet`")
    parser.add_argument("--truth-every", type=int, default=1, help="grade one request in so many")
    parser.add_argument("--quick", action="store_true", help="check the audit and verdict alone")
    parser.add_argument("--inputs", type=Path, help="keep recordings here, and use them again")
    options = parser.parse_args()
    right = True
    for case in options.cases:
        with TemporaryDirectory(prefix="stitch-bench-") as scratch:
            row = measure(case, options, Path(scratch))
        print(json.dumps(row), flush=True)
        right &= row["right"]
    return 0 if right else 1


sys.exit(main())
