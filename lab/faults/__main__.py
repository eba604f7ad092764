"""Harms real clusters under load, and checks the promises. Prints a JSON line per round."""

import argparse
import collections
import dataclasses
import itertools
import json
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.faults.rounds import Outcome, Round, play


def run_round(options: argparse.Namespace, seed: int) -> Outcome:
    folder = Path(tempfile.mkdtemp(prefix=f"stitch-faults-{seed}-"))
    mounted = options.fill and seed % 2 == 0
    nodes = options.nodes or 3 + seed // 2 % 3
    outcome = play(
        Round(folder, seed, options.seconds, nodes, options.hosts, options.rate, mounted)
    )
    row = {"seed": seed} | dataclasses.asdict(outcome) | {"faults": len(outcome.faults)}
    if outcome.violations:
        row["logs"] = str(folder)
    else:
        shutil.rmtree(folder)
    print(json.dumps(row), flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.faults", description=__doc__)
    parser.add_argument("--faults", type=int, default=200, help="at least so many")
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--seconds", type=int, default=60, help="of load in each round")
    parser.add_argument("--nodes", type=int, help="stitchers, at least 2; by default 3 to 5")
    parser.add_argument("--hosts", type=int, default=Round.hosts)
    parser.add_argument("--rate", type=int, default=Round.rate, help="events/s of a host")
    parser.add_argument("--jobs", type=int, default=2, help="rounds at a time")
    parser.add_argument("--fill", action="store_true", help="fill disks too; this mounts tmpfs")
    options = parser.parse_args()
    seeds = itertools.count(options.seed)
    outcomes: list[Outcome] = []

    def work(_: int) -> None:
        while sum(len(outcome.faults) for outcome in outcomes) < options.faults:
            outcomes.append(run_round(options, next(seeds)))

    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(work, range(options.jobs)))
    kinds = collections.Counter(fault for outcome in outcomes for fault in outcome.faults)
    total = {
        "rounds": len(outcomes),
        "failed_rounds": sum(bool(outcome.violations) for outcome in outcomes),
        "faults": kinds.total(),
        "events": sum(outcome.events for outcome in outcomes),
        "final_windows": sum(outcome.final_windows for outcome in outcomes),
        "kinds": dict(sorted(kinds.items())),
    }
    print(json.dumps(total))
    return 1 if total["failed_rounds"] else 0


sys.exit(main())
