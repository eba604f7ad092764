"""Asks a bare `why` every ten seconds of a live, messy estate: first calm, then in an incident."""

import argparse
import sys
import time
from collections import Counter
from pathlib import Path

from lab.grade.truth import Json, Truth
from lab.grade.verdict import judge
from lab.rig.cluster import Cluster
from lab.suite import messy, proxies
from lab.suite.run import Run

INTERVAL = 10
# An answer is from the incident if it is asked so many seconds into it.
SETTLING = 8


def watch(folder: Path, calm: int, incident: int) -> list[tuple[float, Json]]:
    """Each answer, with the time at which it was asked."""
    hold = dict(incident="hold", holder_does="sleep", incident_ms=200, incident_every_ms=400)
    options = {"ledger-2": hold | dict(incident_after=calm, incident_for=incident)}
    answers = []
    with Cluster(folder / "cluster", nodes=1) as cluster:
        with Run(folder / "run", 1, cluster.address) as run:
            front = messy.estate(run, options if incident else {})
            load = run.start_load([front], front=proxies.FRONT, rate=200, seconds=calm + incident)
            while load.poll() is None:
                time.sleep(INTERVAL)
                answers.append((time.time_ns() / 1e9, cluster.json("why")))
    return answers[:-1]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.suite.vigil", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--calm", type=int, default=7200, help="seconds")
    parser.add_argument("--incident", type=int, default=900, help="seconds")
    options = parser.parse_args()
    answers = watch(options.folder, options.calm, options.incident)
    truth = Truth.load(options.folder / "run")
    calm = Truth(truth.clients.values())
    start = min((each["from_ns"] / 1e9 for each in truth.incidents), default=float("inf"))
    grades: Counter[str] = Counter()
    for asked, why in answers:
        if start <= asked < start + SETTLING:
            continue
        verdict = judge(calm if asked < start else truth, why)
        grade = "clients saw that rise" if verdict.real_rise else verdict.grade.value
        grades[f"{'calm' if asked < start else 'incident'}: {grade}"] += 1
        if not verdict.named:
            print(f"{asked - answers[0][0]:6.0f} s  {grade}: {why['verdict']}")
    print(*(f"{count:5} {grade}" for grade, count in sorted(grades.items())), sep="\n")
    return int(any(not grade.endswith(("right", "rise")) for grade in grades))


if __name__ == "__main__":
    sys.exit(main())
