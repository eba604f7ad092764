"""Adds up the reports of many runs, and holds them against the targets."""

from collections import Counter, defaultdict
from dataclasses import dataclass

from lab.grade.report import Report, percent
from lab.suite.scenario import Purpose, Scenario, Shape

EXACT_TARGETS = {
    Shape.BLOCKING: 99.9,
    Shape.PROXY: 99,
    Shape.NODE: 95,
    Shape.UNSPLIT: 0,
}
SUPPORTED = Shape.BLOCKING, Shape.PROXY, Shape.NODE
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
        f"{target}%" if target else "-",
        measured,
        part * 100 >= target * whole,
        whole,
    )


def _none(what: str, count: int, whole: int, note: str = "") -> Row:
    return Row(what, "none", f"{count} of {whole}{note}", count == 0, whole)


def _graph_rows(results: Results) -> list[Row]:
    everything = _total(results, *Shape)
    rows = [_none("Wrong links marked proven", everything["wrong_proven"], everything["links"])]
    for shape, target in EXACT_TARGETS.items():
        n = _total(results, shape)
        measured = (
            f"{percent(n['exact'], n['requests'])} of {n['requests']}; "
            f"slowest 1%: {percent(n['slow_exact'], n['slow'])}; "
            f"links wrong {percent(n['wrong'], n['links'])}, "
            f"missing {percent(n['missing'], n['links'])}, "
            f"proven {percent(n['right_proven'], n['links'])}"
        )
        what = f"Exact graphs: {shape.value}"
        rows.append(_at_least(what, target, n["exact"], n["requests"], measured))
    supported = _total(results, *SUPPORTED)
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


def _incident_row(what: str, results: Results, *shapes: Shape) -> Row:
    verdicts = [
        r.verdict for s, r in results if s.purpose is Purpose.INCIDENT and s.shape in shapes
    ]
    right, named = sum(v.right for v in verdicts), sum(v.named for v in verdicts)
    measured = f"{right} of {len(verdicts)}; ranked first in {named}"
    return _at_least(what, 95, right, len(verdicts), measured)


def _verdict_rows(results: Results) -> list[Row]:
    calm = [report.verdict for scenario, report in results if scenario.purpose is Purpose.CALM]
    real = sum(verdict.real_rise for verdict in calm)
    false = sum(not verdict.right for verdict in calm) - real
    note = f"; in {real} more, the clients' own p99 did rise"
    unbalanced = sum(not report.balanced for _, report in results)
    return [
        _incident_row("Cause first, share within 10 points", results, *SUPPORTED),
        _incident_row("The same, where requests cannot be split", results, Shape.UNSPLIT),
        _none("Culprits named in calm runs", false, len(calm), note),
        _none("Audits that do not balance", unbalanced, len(results)),
    ]


def target_rows(results: Results) -> list[Row]:
    return [row for row in _graph_rows(results) + _verdict_rows(results) if row.sample]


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
