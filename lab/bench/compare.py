"""Holds this build against another, in alternating runs of lab.bench, and prints a table.

Each build records the workloads with its own collector. Flags that are not listed go to lab.bench.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.grade.truth import Json
from lab.rig.programs import BIN

FIGURES = (
    "cpu_us_per_request",
    "m_events_per_cpu_s",
    "collector_ns_per_event",
    "collector_mb",
)


def bench(programs: Path, inputs: Path, flags: list[str]) -> list[Json]:
    command = [sys.executable, "-m", "lab.bench", f"--inputs={inputs}", *flags]
    environment = os.environ | {"STITCH_TEST_BIN": str(programs)}
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True).stdout
    print(output, end="", file=sys.stderr)
    return [json.loads(line) for line in output.splitlines()]


def cell(values: list[float]) -> str:
    return f"{statistics.median(values):g} ({min(values):g} to {max(values):g})"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.compare", description=__doc__)
    parser.add_argument("other", type=Path, help="the folder with its stitch and stitch-lab")
    parser.add_argument("--runs", type=int, default=3, help="each has a seed of its own")
    parser.add_argument("--seed", type=int, default=1, help="the first")
    options, flags = parser.parse_known_args()
    rows: dict[str, tuple[list[Json], list[Json]]] = defaultdict(lambda: ([], []))
    for seed in range(options.seed, options.seed + options.runs):
        for side, programs in enumerate((options.other, BIN)):
            with TemporaryDirectory(prefix="stitch-compare-") as inputs:
                for row in bench(programs, Path(inputs), [f"--seed={seed}", *flags]):
                    rows[row["case"]][side].append(row)
    print("| Case | Figure | Other | This | Ratio |\n|---|---|--:|--:|--:|")
    for case, sides in rows.items():
        for figure in (figure for figure in FIGURES if figure in sides[0][0]):
            other, this = ([row[figure] for row in side] for side in sides)
            ratio = statistics.median(this) / statistics.median(other)
            print(f"| {case} | {figure} | {cell(other)} | {cell(this)} | {ratio:.2f} |")
    own = [row for _, side in rows.values() for row in side]
    return 0 if len(own) == options.runs * len(rows) and all(row["right"] for row in own) else 1


sys.exit(main())
