"""Starts many stitchers here, and prints what each costs when idle and with many hosts."""

import argparse
import json
import statistics
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.bench.inputs import fleet_command
from lab.grade.truth import Json
from lab.rig.cluster import Cluster
from lab.rig.waiting import wait_until

HOSTS_OF_A_FLEET = 1000


def cost(cluster: Cluster, seconds: float) -> Json:
    """In percent of a core."""
    before = [node.cpu_seconds() for node in cluster.nodes]
    epoch = cluster.json("status")["epoch"]
    time.sleep(seconds)
    used = [(node.cpu_seconds() - was) / seconds * 100 for node, was in zip(cluster.nodes, before)]
    status = cluster.json("status")
    return {
        "hosts": len(status["hosts"]),
        "median_cpu": round(statistics.median(used), 1),
        "most_cpu": round(max(used), 1),
        "most_mb": max(node.resident_bytes() for node in cluster.nodes) >> 20,
        "changes_of_members": status["epoch"] - epoch,
        "final_backlog_s": round(status["final_backlog_ns"] / 1e9, 1),
        "most_lag_s": round(max((h["lag_ns"] or 0 for h in status["hosts"]), default=0) / 1e9, 1),
        "final_age_s": round(
            (status["now_ns"] - (status["final_before_ns"] or status["now_ns"])) / 1e9, 1
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.scale", description=__doc__)
    parser.add_argument("--nodes", type=int, default=128, help="stitchers")
    parser.add_argument("--hosts", type=int, default=0, help="simulated, after the idle time")
    parser.add_argument("--rate", type=int, default=100, help="events/s of a host")
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement")
    options = parser.parse_args()
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(TemporaryDirectory(prefix="stitch-scale-")))
        cluster = stack.enter_context(Cluster(scratch / "c", options.nodes, ["--memory=256M"]))
        time.sleep(options.seconds)
        print(json.dumps(cost(cluster, options.seconds)), flush=True)
        if not options.hosts:
            return
        for part in range(0, options.hosts, HOSTS_OF_A_FLEET):
            hosts = min(HOSTS_OF_A_FLEET, options.hosts - part)
            own = dict(hosts=hosts, seed=1 + part, prefix=f"f{part}-", rate=options.rate)
            command = fleet_command(cluster=cluster.address, seconds=3600, threads=1, **own)
            fleet = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(fleet.kill)
        wait_until(lambda: len(cluster.json("status")["hosts"]) == options.hosts, "the hosts")
        time.sleep(options.seconds)
        print(json.dumps(cost(cluster, options.seconds)), flush=True)


main()
