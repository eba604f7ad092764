"""Replays a recording that crashes or stalls a build's slicer, into a cluster under load.

    STITCH_TEST_BIN=buggy/bin python3 -m lab.faults.poison RECORDING --mended build/bin/stitch

Other hosts' results must be stored again within a minute, and `why` must answer throughout. The
mended build must then bring in what was set aside. Prints a JSON line, and fails if any of that
does not hold.
"""

import argparse
import json
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.fleet import Fleet
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

MOST_STORED_AGE = 60


class Watcher(threading.Thread):
    """Asks as a user would, twice a second."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster = cluster
        self.stopping = threading.Event()
        self.set_aside: list[Any] = []
        self.row: dict[str, Any] = {"failures": [], "slowest_why_s": 0, "oldest_stored_s": 0}

    def run(self) -> None:
        while not self.stopping.wait(0.5):
            try:
                began = time.monotonic()
                self.cluster.json("why")
                self._note("slowest_why_s", time.monotonic() - began)
                status = self.cluster.json("status")
            except RuntimeError as error:
                self.row["failures"].append(str(error))
                continue
            self._note("oldest_stored_s", (status["now_ns"] - status["stored_before_ns"]) / 1e9)
            self.set_aside = status["set_aside"]

    def _note(self, name: str, seconds: float) -> None:
        self.row[name] = max(self.row[name], round(seconds, 1))


def requests_of(cluster: Cluster, host: str) -> int:
    return len(cluster.lines("requests", f"--host={host}", "--origin=all"))


def play(cluster: Cluster, recording: Path, mended: str, seconds: int) -> dict[str, Any]:
    load = Fleet(hosts=12, rate=40000, seconds=seconds + 90, incident="none").stream(cluster)
    try:
        wait_until(lambda: cluster.json("status")["stored_before_ns"], "stored results")
        time.sleep(10)
        watcher = Watcher(cluster)
        watcher.start()
        replay = [STITCH, "replay", f"--cluster={cluster.address}", "--shift", str(recording)]
        subprocess.run(replay, check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: watcher.set_aside, "something to be set aside")
        time.sleep(seconds)
        watcher.stopping.set()
        watcher.join()
        host = watcher.set_aside[0]["host"]
        row = watcher.row | {
            "set_aside": cluster.json("audit")["set_aside"],
            "in_metrics": "stitch_events_set_aside{" in get(cluster.nodes[0].http, "/metrics").body,
            "alive": all(node.alive() for node in cluster.nodes),
            "restarts": sum(node.log.read_text().count("starts again") for node in cluster.nodes),
            "requests_before": requests_of(cluster, host),
        }
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.command[0] = mended
            node.start()
        load.communicate()
    finally:
        load.kill()
    audit = cluster.settle()
    return row | {
        "requests_after": requests_of(cluster, host),
        "balanced": audit["balanced"],
        "late": audit["unmatched"]["late"],
        "left_aside": cluster.json("status")["set_aside"],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recording", type=Path)
    parser.add_argument("--mended", required=True, help="a program without the bug")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20, help="to go on before the upgrade")
    parser.add_argument("--keep", type=Path, help="a folder for the cluster's data and logs")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster(flags.keep or Path(scratch) / "cluster", flags.nodes) as cluster:
            row = play(cluster, flags.recording, flags.mended, flags.seconds)
    print(json.dumps(row))
    contained = row["alive"] and not row["failures"] and row["oldest_stored_s"] <= MOST_STORED_AGE
    recovered = row["balanced"] and not row["late"] and not row["left_aside"]
    return 0 if contained and row["in_metrics"] and recovered else 1


if __name__ == "__main__":
    raise SystemExit(main())
