"""Measures a cluster on this machine, checks its answers, and prints a JSON line per case."""

import argparse
import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from subprocess import PIPE, Popen
from tempfile import TemporaryDirectory

from lab.bench import inputs
from lab.bench.check import check, hops_of_a_request
from lab.bench.watch import watch
from lab.grade.truth import Json
from lab.rig.cluster import Cluster

# Hosts and seconds. A lean host serves far more requests, and each one is graded.
CASES = {"fleet": (60, 20), "lean": (12, 20), "real": (30, 10), "live": (30, 60)}
CASES |= {workload: (0, 30) for workload in inputs.WORKLOADS}
# One simulator keeps up with this many hosts in real time.
HOSTS_OF_A_FLEET = 150


def replay(cluster: Cluster, folder: Path) -> Json:
    sent = cluster.json("replay", "--speed=max", str(folder))
    size = sum(path.stat().st_size for path in folder.glob("*.stitch"))
    return {"events": sent["sent"], "bytes": size}


def stream(cluster: Cluster, options: argparse.Namespace, seconds: int, fleet: Json) -> Json:
    """Streams in real time. Only the first fleet has the incident and a truth."""
    parts = -(-fleet["hosts"] // HOSTS_OF_A_FLEET)
    common = dict(cluster=cluster.address, seconds=seconds, hosts=fleet["hosts"] // parts)
    common["shape"] = options.shape
    common |= dict(start=time.time() + 1, threads=max(1, (os.cpu_count() or 1) // parts))
    others = [
        dict(seed=options.seed + 1000 * part, prefix=f"f{part}-", incident="none")
        for part in range(1, parts)
    ]
    with ExitStack() as stack:
        commands = [inputs.fleet_command(**(own | common)) for own in [fleet, *others]]
        fleets = [stack.enter_context(Popen(command, stdout=PIPE)) for command in commands]
        timings = stack.enter_context(ThreadPoolExecutor()).submit(watch, cluster.address, seconds)
        row: Json = {}
        if options.kill_at:
            time.sleep(options.kill_at)
            row["killed_cpu_s"] = cluster.nodes[-1].cpu_seconds()
            cluster.nodes.pop().kill()
        totals = [json.loads(process.communicate()[0]) for process in fleets]
    row |= {
        name: sum(total[name] for total in totals) for name in ("events", "plain_events", "bytes")
    }
    row["most_behind_s"] = round(max(total["most_behind_ns"] for total in totals) / 1e9, 1)
    return row | timings.result()


def stored_megabytes(cluster: Cluster) -> Counter[str]:
    """By kind of file, over all copies."""
    sizes: Counter[str] = Counter()
    for path in (path for node in cluster.nodes for path in node.data.glob("*-*")):
        with suppress(FileNotFoundError):
            sizes[path.name.rpartition("-")[0]] += path.stat().st_size
    return Counter({kind: size // 10**6 for kind, size in sizes.items() if size >= 10**6})


def measure(case: str, options: argparse.Namespace, scratch: Path) -> Json:
    hosts = options.hosts or CASES[case][0]
    seconds = options.seconds or CASES[case][1]
    folder = (options.inputs or scratch) / f"{case}-{hosts}-{seconds}-{options.seed}"
    fleet = dict(hosts=hosts, seed=options.seed, truth_every=options.truth_every)
    fleet["incident"] = options.incident
    if case in inputs.WORKLOADS and not folder.exists():
        inputs.record(case, folder, options.seed, seconds)
    elif case != "live" and not folder.exists():
        inputs.simulate(folder, seconds=seconds, shape=case, **fleet)

    with Cluster(scratch / "cluster", options.nodes, [f"--disk={options.disk}"]) as cluster:
        cpu = -sum(node.cpu_seconds() for node in cluster.nodes)
        begun = time.monotonic()
        if case == "live":
            row = stream(cluster, options, seconds, fleet | {"truth": folder})
        else:
            row = replay(cluster, folder)
        cluster.settle(600)
        cpu += row.pop("killed_cpu_s", 0) + sum(node.cpu_seconds() for node in cluster.nodes)
        # Frames, tasks and samples cost CPU, and earn no credit.
        counted = row.pop("plain_events", None) or row["events"] * inputs.plain_share(folder)
        requests = sum(window["requests"] for window in cluster.lines("windows"))
        row |= {
            "seconds": round(time.monotonic() - begun, 1),
            "resident_mb": [node.resident_bytes() >> 20 for node in cluster.nodes],
            "stored_mb": stored_megabytes(cluster),
            "bytes_per_event": round(row.pop("bytes") / row["events"], 2),
            "m_events_per_cpu_s": round(counted / cpu / 1e6, 2),
            "cpu_us_per_request": round(cpu / requests * 1e6, 2),
            "cpu_us_per_hop": round(cpu / requests / hops_of_a_request(folder) * 1e6, 2),
            "requests": requests,
        }
        if case in inputs.WORKLOADS:
            row |= inputs.collectors_cost(folder, counted)
        return (
            {"case": case} | row | check(cluster.address, folder, row["events"], not options.quick)
        )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, help="simulated hosts, in place of each case's own")
    parser.add_argument("--seconds", type=int, help="in place of each case's own")
    parser.add_argument("--disk", default="20G", help="for each stitcher")
    parser.add_argument("--shape", default="fleet", help="live: as for `stitch-lab fleet`")
    parser.add_argument("--kill-at", type=float, help="live: kill a stitcher after so many seconds")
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
