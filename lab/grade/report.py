"""Grades one run."""

from collections import Counter
from dataclasses import dataclass
from typing import Optional

from lab.grade.entries import Entries, compare_entries
from lab.grade.graphs import score_graphs
from lab.grade.holders import score_holders
from lab.grade.hops import peak_overlap
from lab.grade.product import Source
from lab.grade.truth import Truth
from lab.grade.verdict import Verdict, judge, requests_blamed_on

FAULTS = "wrong", "wrong_proven", "missing", "missing_root", "extra", "split", "spurious"
STATEMENTS = "false_complete", "false_undoubted", "invented"
NOTES = "bad_sums", "lost", "changed_by_clocks"


def percent(part: int, whole: int) -> str:
    """Rounded down, so that a miss never shows as 100%."""
    return f"{part * 10_000 // whole / 100:.2f}%" if whole else "-"


@dataclass(frozen=True)
class Report:
    counts: Counter[str]  # Those of GraphScore and score_holders, `lost` events, and `blamed`.
    cases: list[str]
    latency_gap_ns: Optional[float]
    balanced: bool
    verdict: Verdict
    entries: Entries
    overlap: int  # The most exchanges that one connection had open.

    def broken_promises(self) -> list[str]:
        """What is wrong on any workload, however hard."""
        broken = [name for name in ("wrong_proven", "bad_sums") if self.counts[name]]
        return broken if self.balanced else [*broken, "audit"]

    def graph_line(self) -> str:
        counts = self.counts
        parts = [
            f"{percent(counts['exact'], counts['requests'])} of {counts['requests']} exact",
            f"{percent(counts['complete'], counts['requests'])} complete",
            f"{percent(counts['undoubted'] - counts['complete'], counts['requests'])} likely",
            f"slowest {counts['slow_exact']}/{counts['slow']}",
            f"{percent(counts['right_proven'], counts['links'])} of links proven",
            f"unknown {percent(counts['unknown_ns'], counts['total_ns'])}",
            *(f"{counts[name]} {name}" for name in FAULTS + STATEMENTS + NOTES if counts[name]),
        ]
        if self.latency_gap_ns is not None:
            parts.append(f"client sees {self.latency_gap_ns / 1000:+.0f} us")
        if self.entries and not (self.entries.count_fits() and self.entries.p99_fits()):
            parts.append(str(self.entries))
        if self.overlap > 2:
            parts.append(f"{self.overlap} at once")
        if counts["held_ns"]:
            parts.append(f"true holder {percent(counts['held_right_ns'], counts['held_ns'])}")
        return ", ".join(parts if self.balanced else [*parts, "AUDIT DOES NOT BALANCE"])

    def verdict_line(self) -> str:
        grade = self.verdict.grade.value if self.verdict.shares_fit else "share"
        return f"{grade if self.verdict.right else grade.upper()}: {self.verdict.detail}"


def grade(truth: Truth, source: Source, *why_flags: str) -> Report:
    graphs = source.graphs()
    score = score_graphs(truth, graphs)
    audit = source.one("audit")
    counts = score.counts + score_holders(truth, score.graph_of)
    counts["lost"] = sum(audit["lost"].values())
    counts["blamed"] = sum(requests_blamed_on(incident, graphs) for incident in truth.incidents)
    verdict = judge(truth, source.one("why", *why_flags))
    entries, overlap = compare_entries(truth, graphs), peak_overlap(truth.hops)
    return Report(
        counts, score.cases, score.latency_gap_ns, audit["balanced"], verdict, entries, overlap
    )
