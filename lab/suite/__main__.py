"""Records each scenario that FOLDER lacks, grades them all, and prints the table of targets."""

import argparse
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from subprocess import TimeoutExpired

from lab.suite.job import Job
from lab.suite.page import update_page
from lab.suite.scenario import SCENARIOS, Purpose
from lab.suite.table import Results, format_table, target_rows, weak_scenarios


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m lab.suite", description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps each run's recordings, truth and logs")
    parser.add_argument("--only", default="", help="a pattern for names, or a purpose or shape")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=2, help="runs at once; each needs 2 to 4 cores")
    parser.add_argument("--regrade", action="store_true", help="record nothing new")
    parser.add_argument("--cases", action="store_true", help="print a few wrong cases of each run")
    parser.add_argument("--page", type=Path, help="rewrite the tables of this docs/accuracy.md")
    return parser.parse_args()


def plan(options: argparse.Namespace) -> list[Job]:
    jobs = [
        Job(
            name,
            seed,
            options.folder.resolve() / f"{name}-{seed}{f'-{copy}' * (copy > 0)}",
        )
        for seed in options.seeds
        for name, scenario in SCENARIOS.items()
        for copy in range(scenario.runs)
        if re.search(options.only, name)
        or options.only in (scenario.purpose.value, scenario.shape.name.lower())
    ]
    return [job for job in jobs if not options.regrade or job.recorded()]


def main() -> int:
    options = parse_options()
    jobs = plan(options)
    results: Results = []
    with ProcessPoolExecutor(options.jobs) as pool:
        for job, future in [(job, pool.submit(job.run)) for job in jobs]:
            try:
                report = future.result()
            except (RuntimeError, TimeoutExpired) as error:
                print(f"{job.folder.name}: FAILED: {error}", flush=True)
                continue
            scenario = SCENARIOS[job.name]
            results.append((scenario, report))
            notes = [] if scenario.purpose is Purpose.PATTERN else [report.verdict_line()]
            notes += report.cases if options.cases else []
            print(
                f"{job.folder.name}: {report.graph_line()}",
                *notes,
                sep="\n    ",
                flush=True,
            )
    rows = target_rows(results)
    print(f"\n{len(results)} of {len(jobs)} runs were graded.\n\n{format_table(rows)}")
    print(f"\nUnder their target for exact graphs: {', '.join(weak_scenarios(results)) or 'none'}")
    if options.page:
        update_page(options.page.resolve(), results, options.seeds)
    return 0 if 0 < len(results) == len(jobs) and all(row.met for row in rows) else 1


if __name__ == "__main__":
    sys.exit(main())
