"""Adds up the reports of many runs, and holds them against the targets."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Callable

from lab.grade.report import Report, percent
from lab.suite.scenario import Purpose, Scenario, Shape

EXACT_TARGETS = {
    Shape.BLOCKING: 99.9,
    Shape.PROXY: 99,
    Shape.NODE: 95,
    Shape.GO: 99,
    Shape.STREAMS: 95,
    Shape.SCHEDULER: 90,
    Shape.PLANS: 80,
    Shape.LOSS: 93,  # Six hosts each lose 50 ms of 4 s, and a request passes through about four.
}
Results = list[tuple[Scenario, Report]]


@dataclass(frozen=True)
class Row:
    what: str
    target: str
    measured: str
    met: bool
    sample: int  # How much was measured. A row with nothing is left out.


def _total(results: Results, *shapes: Shape) -> Counter[str]:
    chosen = (report.counts for scenario, report in results if scenario.shape in shapes)
    return sum(chosen, Counter())


def _at_least(what: str, target: float, part: int, whole: int, measured: str) -> Row:
    return Row(
        what,
        f"{target}%",
        measured,
        part * 100 >= target * whole,
        whole,
    )


def _none(what: str, count: int, whole: int, note: str = "") -> Row:
    return Row(what, "none", f"{count} of {whole}{note}", count == 0, whole)


def _undoubted_row(where: str, target: float, counts: Counter[str]) -> Row:
    whole = counts["undoubted"]
    exact = whole - counts["false_undoubted"]
    what = f"`complete` and `likely` graphs that are exact{where}"
    return _at_least(what, target, exact, whole, f"{percent(exact, whole)} of {whole}")


def _graph_rows(results: Results) -> list[Row]:
    everything = _total(results, *Shape)
    rows = [
        _none("Wrong links marked proven", everything["wrong_proven"], everything["links"]),
        _none(
            "Wrong graphs marked `complete`", everything["false_complete"], everything["complete"]
        ),
        _undoubted_row("", 99.9, _total(results, *(set(Shape) - {Shape.PLANS}))),
        _undoubted_row(", in generated plans", 99, _total(results, Shape.PLANS)),
    ]
    for shape, target in EXACT_TARGETS.items():
        n = _total(results, shape)
        measured = (
            f"{percent(n['exact'], n['requests'])} of {n['requests']}; "
            f"slowest 1%: {percent(n['slow_exact'], n['slow'])}; "
            f"`complete`: {percent(n['complete'], n['requests'])}; "
            f"`likely`: {percent(n['undoubted'] - n['complete'], n['requests'])}; "
            f"links proven: {percent(n['right_proven'], n['links'])}"
        )
        what = f"Exact graphs: {shape.value}"
        rows.append(_at_least(what, target, n["exact"], n["requests"], measured))
    supported = _total(results, *(shape for shape in Shape if shape is not Shape.LOSS))
    unknown, total = supported["unknown_ns"], supported["total_ns"]
    right, held = everything["held_right_ns"], everything["held_ns"]
    return rows + [
        _none(
            "Tiers that miss the latency by 1%",
            everything["bad_sums"],
            everything["requests"],
        ),
        _none(
            "Graphs changed by bad clocks",
            everything["changed_by_clocks"],
            everything["skewed"],
        ),
        Row(
            "Time that is `unknown`",
            "under 2%",
            percent(unknown, total),
            unknown * 50 < total,
            total,
        ),
        _at_least("Lock wait given to its true holder", 97, right, held, percent(right, held)),
    ]


def _client_rows(results: Results) -> list[Row]:
    whole = [(s, r) for s, r in results if s.shape is not Shape.LOSS and r.entries]
    overlapping = [(s, r) for s, r in results if s.overlap]

    def row(what: str, among: Results, fails: Callable[[Scenario, Report], bool]) -> Row:
        names = [s.script.__name__ for s, r in among if fails(s, r)]
        return _none(what, len(names), len(among), "".join(f", `{n}`" for n in sorted(set(names))))

    return [
        row("Runs off the clients' count by 0.1%", whole, lambda _, r: not r.entries.count_fits()),
        row("Runs off their p99 by 5% and 0.3 ms", whole, lambda _, r: not r.entries.p99_fits()),
        row("Runs with too few streams at once", overlapping, lambda s, r: r.overlap < s.overlap),
    ]


def _incident_row(what: str, results: Results) -> Row:
    verdicts = [r.verdict for s, r in results if s.purpose is Purpose.INCIDENT]
    right, named = sum(v.right for v in verdicts), sum(v.named for v in verdicts)
    measured = f"{right} of {len(verdicts)}; ranked first in {named}"
    others = Counter(verdict.grade.value for verdict in verdicts if not verdict.named)
    measured += "".join(f"; {grade} in {count}" for grade, count in sorted(others.items()))
    return _at_least(what, 95, right, len(verdicts), measured)


def _verdict_rows(results: Results) -> list[Row]:
    calm = [report.verdict for scenario, report in results if scenario.purpose is Purpose.CALM]
    real = sum(verdict.real_rise for verdict in calm)
    false = sum(not verdict.right for verdict in calm) - real
    note = f"; in {real} more, the clients' own p99 did rise"
    unbalanced = sum(not report.balanced for _, report in results)
    return [
        _incident_row("Cause first, share within 10 points", results),
        _none("Culprits named in calm runs", false, len(calm), note),
        _none("Audits that do not balance", unbalanced, len(results)),
    ]


def target_rows(results: Results) -> list[Row]:
    rows = _graph_rows(results) + _client_rows(results) + _verdict_rows(results)
    return [row for row in rows if row.sample]


def totals_by_scenario(results: Results) -> dict[Scenario, Counter[str]]:
    totals: defaultdict[Scenario, Counter[str]] = defaultdict(Counter)
    for scenario, report in results:
        totals[scenario] += report.counts
    return totals


def weak_scenarios(results: Results) -> list[str]:
    """Those that miss their shape's target on their own, which its total may hide."""
    return [
        f"{scenario.script.__name__} {percent(n['exact'], n['requests'])}"
        for scenario, n in totals_by_scenario(results).items()
        if n["exact"] * 100 < EXACT_TARGETS[scenario.shape] * n["requests"]
    ]


def format_table(rows: list[Row]) -> str:
    lines = ["| What | Target | Measured | Met |", "|---|---|---|---|"]
    lines += [
        f"| {r.what} | {r.target} | {r.measured} | {'yes' if r.met else 'NO'} |" for r in rows
    ]
    return "\n".join(lines)
