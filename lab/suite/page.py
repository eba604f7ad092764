"""Writes the measured part of docs/accuracy.md."""

import os
import re
import textwrap
from collections import Counter, defaultdict
from pathlib import Path

from lab.grade.report import percent
from lab.suite.scenario import Purpose, Shape
from lab.suite.table import (
    EXACT_TARGETS,
    Results,
    format_table,
    target_rows,
    totals_by_scenario,
)

MEASURED = re.compile(r"(?<=<!-- measured -->\n).*(?=<!-- end of measured -->)", re.DOTALL)


def _names(names: list[str]) -> str:
    return ", ".join(f"`{name}`" for name in names)


def _proven(counts: Counter[str]) -> str:
    share = counts["right_proven"] * 100 // max(counts["links"], 1)
    return "90% or more" if share >= 90 else "10 to 90%" if share >= 10 else "under 10%"


def _graph_table(results: Results, shape: Shape) -> str:
    """Scenarios with every graph exact share a row. Those of incidents are shown only if not."""
    rows: defaultdict[tuple[float, str, str], list[str]] = defaultdict(list)
    for scenario, n in totals_by_scenario(results).items():
        exact = n["exact"] == n["requests"]
        if scenario.shape is not shape or (exact and scenario.purpose is not Purpose.PATTERN):
            continue
        figure = "100%" if exact else percent(n["exact"], n["requests"])
        if n["exact"] * 100 < EXACT_TARGETS[shape] * n["requests"]:
            figure = f"**{figure}**"
        rows[-n["exact"] / max(n["requests"], 1), figure, _proven(n)].append(
            scenario.script.__name__
        )
    lines = [f"| Scenarios of {shape.value} | Exact graphs | Proven |", "|---|--:|--:|"]
    lines += [f"| {_names(names)} | {key[1]} | {key[2]} |" for key, names in sorted(rows.items())]
    return "\n".join(lines)


def _verdicts(results: Results) -> str:
    judged = [
        (s.script.__name__, r.verdict) for s, r in results if s.purpose is not Purpose.PATTERN
    ]
    misses = [f"| `{name}` | {verdict.detail} |" for name, verdict in judged if not verdict.right]
    missed = {name for name, verdict in judged if not verdict.right}
    right = list(dict.fromkeys(name for name, _ in judged if name not in missed))
    text = textwrap.fill(f"Right in every run: {_names(right)}.", 110)
    return "\n".join(
        [text, "", "| A run that missed | What stitch said |", "|---|---|", *misses]
        if misses
        else [text]
    )


def update_page(path: Path, results: Results, seeds: list[int]) -> None:
    parts = [
        f"That is {len(results)} runs of {len(totals_by_scenario(results))} scenarios, with seeds "
        f"{', '.join(map(str, seeds))}, on {os.cpu_count()} CPUs.",
        "## Targets",
        format_table(target_rows(results)),
        "## Graphs",
        *(_graph_table(results, shape) for shape in Shape),
        "## Incidents and calm runs",
        _verdicts(results),
    ]
    page, found = MEASURED.subn(lambda _: "\n" + "\n\n".join(parts) + "\n\n", path.read_text())
    if not found:
        raise RuntimeError(f"{path} has no place for the measured part")
    path.write_text(page)
