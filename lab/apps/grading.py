"""Asks a bare `why` at moments of a recorded run, and holds the answers against its truth."""

import math
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from lab.apps.application import Application, Incident
from lab.apps.play import CLIENTS, Timeline
from lab.apps.users import Seen, read_log
from lab.rig.api import get
from lab.rig.processes import running
from lab.rig.programs import STITCH

ASKED_EVERY = 10  # Seconds, through the calm.
QUIET = "calm", "too_little_data"
MARGIN = 3  # Seconds at each end of the calm that are not counted.
# The clients' clock runs a little longer, so a request at either end may fall on its other side.
COUNT_SLACK = 2
P99_SLACK, P99_SLACK_MS = 0.05, 1


class Answers:
    def __init__(self, address: str) -> None:
        self.address = address

    def ask(self, question: str) -> list[Any]:
        reply = get(self.address, question, timeout=600)
        if (lines := reply.lines()) is None:
            raise RuntimeError(f"{question}: {reply.body}")
        return lines

    def why(self, moment: float) -> Any:
        """As a cluster would have answered then."""
        return self.ask(f"why?at={moment:.1f}")[0]


@contextmanager
def answers_of(recordings: Path) -> Iterator[Answers]:
    command = [STITCH, "ui", f"--input={recordings}", "--http=127.0.0.1:0"]
    with running(command, stderr=subprocess.PIPE) as ui:
        assert ui.stderr
        said = ""
        for line in ui.stderr:
            said += line
            if found := re.search(r"http://(.*)/", line):
                yield Answers(found[1])
                return
        raise RuntimeError(f"stitch ui ended: {said}")


def p99_ms(seconds: list[float]) -> float:
    return 1000 * sorted(seconds)[math.ceil(0.99 * len(seconds)) - 1] if seconds else 0


def latencies(log: list[Seen], start: float, end: float) -> list[float]:
    return [each.end - each.start for each in log if start <= each.end < end]


def describe(log: list[Seen], start: float, end: float) -> str:
    times = [each.end - each.start for each in log if start <= each.start < end]
    mean = 1000 * sum(times) / max(len(times), 1)
    return f"{len(times)} requests with a mean of {mean:.0f} ms and a p99 of {p99_ms(times):.0f} ms"


@dataclass
class Calm:
    asked: int
    alarms: list[str]
    elsewhere: int  # Answers that were about another tier than the front.
    counts: tuple[int, int]  # The clients', and stitch's.
    p99_ms: tuple[float, float]
    certainties: Counter[str]
    by_minute: list[float]  # The clients' p99. Other work on the machine may make a true rise.

    @property
    def counts_match(self) -> bool:
        return abs(self.counts[0] - self.counts[1]) <= COUNT_SLACK

    @property
    def p99_matches(self) -> bool:
        clients, stitch = self.p99_ms
        return abs(clients - stitch) <= max(P99_SLACK * clients, P99_SLACK_MS)

    @property
    def right(self) -> bool:
        return not self.alarms and not self.elsewhere and self.counts_match and self.p99_matches

    def __str__(self) -> str:
        return (
            f"{len(self.alarms)} alarms in {self.asked} answers, {self.elsewhere} not of the front;"
            f" {self.counts[1]} requests for the clients' {self.counts[0]};"
            f" p99 {self.p99_ms[1]:.1f} ms for their {self.p99_ms[0]:.1f} ms;"
            f" {', '.join(f'{n} {name}' for name, n in sorted(self.certainties.items()))};"
            f" the clients' p99 by minute: {', '.join(f'{ms:.0f}' for ms in self.by_minute)} ms"
        )


def grade_calm(answers: Answers, front: str, log: list[Seen], start: float, end: float) -> Calm:
    moments = range(int(start) + ASKED_EVERY, int(end) + 1, ASKED_EVERY)
    verdicts = {moment - int(start): answers.why(moment) for moment in moments}
    first, last = int(start) + MARGIN, int(end) - MARGIN
    listed = answers.ask(f"requests?range={first}..{last}&front={front}")
    seen = latencies(log, first, last)
    return Calm(
        len(verdicts),
        [f"at {at} s: {w['verdict']}" for at, w in verdicts.items() if w["state"] not in QUIET],
        sum((why["entry"] or why["entries"][0]) != front for why in verdicts.values()),
        (len(seen), len(listed)),
        (p99_ms(seen), p99_ms([request["latency_ns"] / 1e9 for request in listed])),
        Counter(request["certainty"] for request in listed),
        [p99_ms(latencies(log, at, min(at + 60, last))) for at in range(first, last, 60)],
    )


def grade_verdict(incident: Incident, why: Any) -> str:
    """A verdict misleads if its first cause is in the wrong place, whatever follows."""
    if why["state"] in QUIET:
        return "silent"
    lead = why["verdict"].partition(". But ")[0]
    first_cause = re.split(r"; \d+% is ", lead)[0]
    if not re.search(incident.place, first_cause):
        return "misleading"
    return "fixable" if re.search(incident.fix, lead) else "vague"


@dataclass
class Graded:
    grade: str
    verdict: str
    clients: str


@dataclass
class Report:
    load: float
    calm: Calm
    incidents: dict[str, Graded] = field(default_factory=dict)


def grade(kind: type[Application], recordings: Path) -> Report:
    timeline, log = Timeline.read(recordings), read_log(recordings / CLIENTS)
    front = kind.front.rpartition("-")[0]
    with answers_of(recordings) as answers:
        report = Report(timeline.load, grade_calm(answers, front, log, *timeline.calm))
        for incident in kind.incidents:
            if incident.name not in timeline.incidents:
                continue
            start, end = timeline.incidents[incident.name]
            why = answers.why(end)
            harmed = [each for each in log if each.kind == incident.harms]
            before, during = describe(harmed, *timeline.calm), describe(harmed, start, end)
            clients = f"{incident.harms}: {during}; in the calm, {before}"
            graded = Graded(grade_verdict(incident, why), why["verdict"], clients)
            report.incidents[incident.name] = graded
    return report
