"""Holds two builds' scores against each other."""

from collections import Counter

from lab.corpus.case import Score
from lab.grade.report import percent
from lab.suite.scenario import SCENARIOS

Scores = dict[str, Score]

# The counts that a change may not make worse, each with the sign of a gain.
GUARDED = {
    "held": 1,
    "exact": 1,
    "wrong_proven": -1,
    "false_complete": -1,
    "false_undoubted": -1,
    "invented": -1,
    "bad_sums": -1,
}
CLAIMS = "complete", "undoubted"


def changes(old: dict[str, int], new: dict[str, int], sign: int) -> list[str]:
    """The gains, or with a sign of -1 the losses."""
    found = [
        f"{key} {old.get(key, 0)} -> {new.get(key, 0)}"
        for key, gain in GUARDED.items()
        if (new.get(key, 0) - old.get(key, 0)) * gain * sign > 0
    ]
    # Doubting everything must not pass for making no false statement.
    for claim in CLAIMS:
        before, after = (c.get(claim, 0) - c.get(f"false_{claim}", 0) for c in (old, new))
        if (after - before) * sign * 100 > new.get("requests", 0):
            found.append(f"rightly {claim} {before} -> {after}")
    return found


def _group(name: str) -> str:
    group, _, run = name.partition("/")
    return SCENARIOS[run.partition("-")[0]].shape.name.lower() if group == "scenarios" else group


def _sums(scores: Scores) -> dict[str, Counter[str]]:
    sums: dict[str, Counter[str]] = {}
    for name, score in scores.items():
        sums.setdefault(_group(name), Counter()).update(score["counts"])
    return sums | {"all": sum(sums.values(), Counter[str]())}


def _cells(counts: Counter[str]) -> list[str]:
    return [
        f"{counts['held']}/{counts['judged']}",
        percent(counts["exact"], counts["requests"]),
        *(percent(counts[claim], counts["requests"]) for claim in CLAIMS),
        *(str(counts[f"false_{claim}"]) for claim in CLAIMS),
        *(str(counts[key]) for key in ("wrong_proven", "invented", "cpu_ms")),
    ]


def _table(rows: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _both(old: str, new: str) -> str:
    return old if old == new else f"{old} -> {new}"


def _rules(old: Counter[str], new: Counter[str]) -> list[list[str]]:
    def cells(counts: Counter[str], rule: str) -> list[str]:
        links = counts[f"{rule}:links"]
        return [str(links), percent(links - counts[f"{rule}:wrong"], links)]

    names = {key.partition(":")[0] for key in old + new if key.endswith(":links")}
    rows = ([rule, *map(_both, cells(old, rule), cells(new, rule))] for rule in sorted(names))
    return [["rule", "links", "right"], *rows]


def comparison(old: Scores, new: Scores) -> str:
    lines = []
    for word, sign in ("better", 1), ("WORSE", -1):
        for name in new:
            if found := changes(old[name]["counts"], new[name]["counts"], sign):
                lines.append(f"{word} {name}: {', '.join(found)}")
                if sign < 0 and found[0].startswith("held"):
                    lines += [f"    was: {old[name]['detail']}", f"    now: {new[name]['detail']}"]
    rows = [
        [
            "",
            "right answers",
            "exact",
            *CLAIMS,
            *(f"falsely {claim}" for claim in CLAIMS),
            "wrong proven",
            "invented",
            "CPU ms",
        ]
    ]
    before = _sums(old)
    for group, counts in _sums(new).items():
        rows.append([group, *map(_both, _cells(before[group]), _cells(counts))])
    rules = _rules(before["all"], _sums(new)["all"])
    return "\n".join([*lines, "", _table(rows), "", _table(rules)])
