"""Fills a cluster with fifteen minutes of a fleet, and then times answers while it ingests more."""

import argparse
import json
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.bench.inputs import fleet_command
from lab.bench.questions import time_questions
from lab.bench.watch import watch
from lab.rig.cluster import Cluster


def stored_per_request(data: Path, requests: int) -> dict[str, int]:
    """Bytes on all disks together, by shelf."""
    return {
        shelf: sum(file.stat().st_size for file in data.glob(f"*/result-{shelf}-*")) // requests
        for shelf in ("graphs", "kept", "rollup")
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.history", description=__doc__)
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--rate", type=int, default=10_000, help="events/s of a host")
    parser.add_argument("--seconds", type=int, default=60, help="of live ingest")
    parser.add_argument("--history", type=int, default=900, help="seconds stored before it")
    options = parser.parse_args()
    with TemporaryDirectory() as scratch, Cluster(Path(scratch) / "c", options.nodes) as cluster:
        fleet = dict(cluster=cluster.address, hosts=options.hosts, rate=options.rate, threads=4)
        start = time.time() - options.history
        past = fleet_command(seconds=options.history, start=start, incident="none", **fleet)
        requests = json.loads(subprocess.check_output([*past, "--flat-out"]))["requests"]
        cluster.settle(600)
        stored = stored_per_request(Path(scratch) / "c", requests)
        live = fleet_command(seconds=options.seconds, seed=2, **fleet)
        with subprocess.Popen(live, stdout=subprocess.DEVNULL):
            since, half = f"{start:.0f}", options.seconds / 2
            row = watch(cluster.address, half, since)
            row["busy"] = time_questions(cluster.address, cluster.nodes[0].http, half - 2, since)
        print(json.dumps({"requests": requests, "bytes_per_request": stored} | row))


main()
