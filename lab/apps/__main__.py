"""Records whole third-party applications, and grades a bare `stitch why` on them. Needs root.

Exits with 1 if a calm stretch is told wrongly, or an answer misleads or is silent.
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from lab.apps.catalogue import APPLICATIONS
from lab.apps.grading import Report, grade
from lab.apps.play import FACTS, add_options, record


def show(name: str, report: Report) -> None:
    print(f"{name}, with a load of {report.load} for each CPU")
    print(f"  calm: {'right' if report.calm.right else 'WRONG'}: {report.calm}")
    for alarm in report.calm.alarms:
        print(f"    {alarm}")
    for incident in APPLICATIONS[name].incidents:
        if graded := report.incidents.get(incident.name):
            print(f"  {incident.name}: {graded.grade}\n    truth    {incident.truth}")
            print(f"    clients  {graded.clients}\n    verdict  {graded.verdict}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.apps", description=__doc__)
    parser.add_argument("folder", type=Path, help="a run that it already has is only graded again")
    parser.add_argument("--apps", nargs="+", choices=APPLICATIONS, default=list(APPLICATIONS))
    add_options(parser)
    options = parser.parse_args()
    known = {each.name for name in options.apps for each in APPLICATIONS[name].incidents}
    if unknown := set(options.only or []) - known:
        parser.error(
            f"no such incident: {', '.join(unknown)}; there are {', '.join(sorted(known))}"
        )
    grades: Counter[str] = Counter()
    for name in options.apps:
        folder = options.folder.resolve() / name
        if not (folder / "recordings" / FACTS).exists():
            record(name, folder, options)
        report = grade(APPLICATIONS[name], folder / "recordings")
        show(name, report)
        grades.update(graded.grade for graded in report.incidents.values())
        grades["wrong calm"] += not report.calm.right
    print(", ".join(f"{count} {name}" for name, count in grades.most_common()))
    return any(grades[name] for name in ("wrong calm", "misleading", "silent"))


sys.exit(main())
