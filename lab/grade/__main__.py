"""Grades stitch's answers for one run. Fails if a promise or the verdict is wrong."""

import argparse
import sys
from pathlib import Path

from lab.grade.product import Source
from lab.grade.report import grade
from lab.grade.truth import Truth


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.grade", description=__doc__)
    parser.add_argument("folder", type=Path, help="the truth, and by default the recordings")
    parser.add_argument("--cluster", help="ask this cluster instead")
    parser.add_argument("--range", help="passed to `stitch why`")
    parser.add_argument("--baseline", help="passed to `stitch why`")
    parser.add_argument("--exact", type=float, default=0, help="least percentage of exact graphs")
    options = parser.parse_args()
    source = Source("--input", str(options.folder))
    if options.cluster:
        source = Source("--cluster", options.cluster)
    ranges = {"range": options.range, "baseline": options.baseline}
    flags = [f"--{name}={value}" for name, value in ranges.items() if value]
    report = grade(Truth.load(options.folder), source, *flags)
    print(f"graphs:  {report.graph_line()}", *report.cases, sep="\n  ")
    print(f"verdict: {report.verdict_line()}")
    exact = report.counts["exact"] * 100 >= options.exact * report.counts["requests"]
    return 0 if exact and report.verdict.right and not report.broken_promises() else 1


sys.exit(main())
