"""Checks what `stitch why` says against the incidents that were injected."""

from dataclasses import dataclass
from statistics import mean
from typing import Any

from lab.grade.truth import Json, Truth

SHARE_TOLERANCE = 0.10


@dataclass(frozen=True)
class Verdict:
    named: bool  # The true cause is first, or a calm run has none.
    right: bool  # And every true cause has its share.
    detail: str
    real_rise: bool = False  # A calm run got a culprit, but its clients did see that rise.


def _allows(wanted: Any, got: Any) -> bool:
    return got in wanted if isinstance(wanted, list) else bool(got == wanted)


def _differences(incident: Json, cause: Json) -> list[str]:
    fields = [name for name in ("kind", "tier", "host", "thread") if name in incident]
    wrong = [name for name in fields if not _allows(incident[name], cause.get(name))]
    if "lock" in incident:
        offset = int(cause.get("lock") or "0", 16) - int(incident["lock"], 16)
        if not 0 <= offset < incident.get("lock_bytes", 1):
            wrong.append("lock")
    holder = cause.get("holder") or {}
    for name, wanted in incident.get("holder", {}).items():
        if not _allows(wanted, holder.get(name)):
            wrong.append(f"holder.{name}")
    return wrong


def _brief(line: Json) -> str:
    holder = {f"holder.{name}": value for name, value in (line.get("holder") or {}).items()}
    fields = {name: line.get(name) for name in ("kind", "host", "thread", "lock")} | holder
    return " ".join(f"{name}={value}" for name, value in fields.items() if value is not None)


def _tail(truth: Truth, from_ns: float, to_ns: float) -> list[Json]:
    """The clients' requests around the 99th percentile of a period."""
    inside = [line for line in truth.clients.values() if from_ns <= line["start_ns"] < to_ns]
    inside.sort(key=lambda line: int(line["latency_ns"]))
    return inside[len(inside) * 985 // 1000 : len(inside) * 995 // 1000 + 1]


def _latency(clients: list[Json]) -> float:
    return float(mean(line["latency_ns"] for line in clients)) if clients else 0


def true_share(truth: Truth, incident: Json) -> float:
    if "share" in incident or len(truth.incidents) == 1:
        return float(incident.get("share", 1))
    tail = _tail(truth, incident["from_ns"], incident["to_ns"])
    rise = _latency(tail) - _latency(_tail(truth, 0, incident["from_ns"]))
    requests = {line["request"] for line in tail}
    lost = sum(
        delay["ns"]
        for delay in truth.delays
        if delay["incident"] == incident["name"] and delay["request"] in requests
    )
    return float(lost / len(tail) / rise)


def _judge_calm(truth: Truth, why: Json) -> Verdict:
    if not why["causes"]:
        return Verdict(True, True, "no culprit")
    during, before = (
        _latency(_tail(truth, why[name]["from_ns"], why[name]["to_ns"]))
        for name in ("range", "baseline")
    )
    detail = (
        f"named {_brief(why['causes'][0])} for a rise of {why['rise_ns'] / 1e6:.2f} ms; "
        f"the clients' p99 went from {before / 1e6:.2f} to {during / 1e6:.2f} ms"
    )
    return Verdict(False, False, detail, real_rise=during - before > why["rise_ns"] / 2)


def judge(truth: Truth, why: Json) -> Verdict:
    if not truth.incidents:
        return _judge_calm(truth, why)
    causes = why["causes"]
    if not causes:
        return Verdict(False, False, f"no culprit; wanted {_brief(truth.incidents[0])}")
    shares = [(true_share(truth, incident), incident) for incident in truth.incidents]
    largest, main = max(shares, key=lambda pair: pair[0])
    leaders = [incident for share, incident in shares if share >= largest - SHARE_TOLERANCE]
    if all(_differences(incident, causes[0]) for incident in leaders):
        wrong = ", ".join(_differences(main, causes[0]))
        return Verdict(False, False, f"wrong {wrong}: {_brief(causes[0])}; wanted {_brief(main)}")
    right, details = True, [_brief(causes[0])]
    for share, incident in shares:
        fitting = [cause["share"] for cause in causes if not _differences(incident, cause)]
        got = sum(fitting[:1] if "kind" in incident else fitting)
        right &= abs(got - share) <= SHARE_TOLERANCE
        details.append(f"share {got:.2f}, truly {share:.2f}")
    if not right:
        details += [f"then {cause['share']:.2f} {_brief(cause)}" for cause in causes[1:3]]
    return Verdict(True, right, "; ".join(details))
