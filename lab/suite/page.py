"""Writes the measured part of docs/accuracy.md."""

import re
from collections import defaultdict
from pathlib import Path

from lab.suite.scenario import Purpose
from lab.suite.table import Results, format_table, target_rows, totals_by_scenario, weak_scenarios

MEASURED = re.compile(r"(?<=<!-- measured -->\n).*(?=<!-- end of measured -->)", re.DOTALL)


def _misses(results: Results) -> str:
    rows = defaultdict(list, {"Too few exact graphs": weak_scenarios(results)})
    for scenario, report in results:
        verdict = report.verdict
        if scenario.purpose is Purpose.INCIDENT and not verdict.right:
            how = "right, but its share is off" if verdict.named else verdict.grade.value
            rows[f"The verdict is {how}"].append(scenario.script.__name__)
    lines = [f"| {miss} | {', '.join(names)} |" for miss, names in rows.items() if names]
    return "\n".join(["| Miss | Scenarios |", "|---|---|", *lines])


def update_page(path: Path, results: Results, seeds: list[int]) -> None:
    parts = [
        f"That is {len(results)} runs of {len(totals_by_scenario(results))} scenarios, with seeds "
        f"{', '.join(map(str, seeds))}.",
        format_table(target_rows(results)),
        _misses(results),
    ]
    page, found = MEASURED.subn(lambda _: "\n" + "\n\n".join(parts) + "\n\n", path.read_text())
    if not found:
        raise RuntimeError(f"{path} has no place for the measured part")
    path.write_text(page)
