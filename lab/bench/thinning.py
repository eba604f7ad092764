"""Fills a cluster with a fleet's past, and compares its size and answers once that is thinned."""

import argparse
import json
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from lab.bench.inputs import fleet_command
from lab.rig.cluster import Cluster
from lab.rig.waiting import wait_until

PART = 256  # The seconds that are thinned at once.
START = 7_000_000 * PART
DAY = 24 * 3600


def fill(cluster: Cluster, seconds: int, **fleet: object) -> int:
    """Returns the requests. Their graphs expire, if the stitchers keep them only briefly."""
    command = fleet_command(cluster=cluster.address, seconds=seconds, start=START, **fleet)
    requests = int(json.loads(subprocess.check_output([*command, "--flat-out"]))["requests"])
    cluster.settle(600)
    wait_until(lambda: "expired" in note(cluster, seconds - 1), "the graphs to expire")
    return requests


def note(cluster: Cluster, second: int) -> str:
    """What a list of that second's requests says."""
    at = START + second
    command = [cluster.nodes[0].command[0], "requests", "--cluster", cluster.address]
    command += ["--slowest=1", f"--range={at}..{at + 1}"]
    return subprocess.run(command, capture_output=True, text=True).stderr


def thin(cluster: Cluster, seconds: int) -> None:
    for node in cluster.nodes:
        node.kill()
        node.command.append("--thin-after=1s")
        node.start()
    last = (seconds - 1) // PART * PART - 1
    wait_until(lambda: "only examples" in note(cluster, last), "the results to be thinned", 1200)


def kept_bytes(cluster: Cluster) -> int:
    """Of summaries, slow graphs and their roll-ups on all disks, once no file changes any more."""
    sizes = [0]
    while len(sizes) < 4 or len(set(sizes[-3:])) > 1:
        time.sleep(1)
        files = [file for node in cluster.nodes for file in node.data.glob("result-[kr][eo][pl]*")]
        try:
            sizes.append(sum(file.stat().st_size for file in files))
        except FileNotFoundError:
            sizes.append(-len(sizes))
    return sizes[-1]


def verdicts(cluster: Cluster) -> list[Any]:
    """Each incident, and what `why` says of its time."""
    found = []
    for incident in cluster.lines("incidents"):
        link = incident["link"].removeprefix("#").partition("&")[0]
        why = cluster.json("why", f"--{link}")
        found.append(
            [incident[key] for key in ("began_ns", "ended_ns", "verdict")] + [why["verdict"]]
        )
    return found


def times(cluster: Cluster) -> dict[str, int]:
    """In milliseconds, over all results."""
    took = {}
    for question in ("why", "incidents", "services", "profile"):
        began = time.monotonic()
        cluster.run(question, f"--range={START}..")
        took[question] = round(1000 * (time.monotonic() - began))
    return took


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.thinning", description=__doc__)
    parser.add_argument("--nodes", type=int, default=3, help="stitchers")
    parser.add_argument("--hosts", type=int, default=20)
    parser.add_argument("--rate", type=int, default=1000, help="events/s of a host")
    parser.add_argument("--shape", default="real")
    parser.add_argument("--incident", default="lock", help="it lasts a fiftieth of the time")
    parser.add_argument("--parts", type=int, default=16, help=f"of {PART} s")
    options = parser.parse_args()
    seconds = options.parts * PART + 1
    fleet = {key: getattr(options, key) for key in ("hosts", "rate", "shape", "incident")}
    flags = ["--", "--keep-graphs=1s", "--keep-events=1s"]
    with TemporaryDirectory() as tmp, Cluster(Path(tmp) / "c", options.nodes, flags) as cluster:
        requests = fill(cluster, seconds, incident_from=0.6, incident_to=0.62, threads=4, **fleet)
        print(json.dumps({"requests_per_second": round(requests / seconds)}))
        for thinned in (False, True):
            if thinned:
                thin(cluster, seconds)
            time.sleep(25)  # Files are compressed after 20 s.
            row = {"thinned": thinned, "bytes_per_day": kept_bytes(cluster) * DAY // seconds}
            print(
                json.dumps(row | {"ms": times(cluster), "verdicts": verdicts(cluster)}), flush=True
            )


if __name__ == "__main__":
    main()
