"""The upgrade from an earlier release, under load, while that release's senders go on."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import Any

from lab.rig.api import get
from lab.rig.programs import STITCH
from lab.witness.history import SECOND, WINDOW, Entry, at, digest, of_kind, read
from lab.witness.previews import WINDOW_DIGITS
from lab.witness.progress import await_seal
from lab.witness.readers import ask, span
from lab.witness.stage import Stage

# From the old stitchers' end. The fleet, and so their checkpoints, may be 3 s ahead of the clock.
RELEARNING = 5 * SECOND
AUDIT_PIECE = 2 * SECOND  # A range that a deep audit refuses is asked for again in these.
KEPT_WHOLE = 10  # Requests that are not as due. Their hashes would not say how.


def install(stage: Stage, program: str) -> None:
    """For each stitcher's next start."""
    for node in stage.nodes:
        node.command[node.command.index("serve") - 1] = program


def perform(stage: Stage, period: tuple[int, int]) -> None:
    """Once `period` is final. Stitchers are killed, so that the new ones find work half done."""
    await_seal(stage, period[1])
    stage.history.add("before_upgrade", results=_results(stage, "node-0", period))
    status: Entry = stage.wait_for(
        "the old release's seal", partial(ask, stage, "node-0", "status")
    )
    audit: Entry = stage.wait_for("the old release's audit", partial(ask, stage, "node-0", "audit"))
    for node in stage.nodes:
        stage.kill(node)
    stage.history.add("stopped", sealed=status["final_before_ns"], late=audit["unmatched"]["late"])
    install(stage, STITCH)
    stage.wait(3)
    stage.history.add("upgraded")
    for node in stage.nodes:
        stage.start(node)


def ask_again(stage: Stage, period: tuple[int, int]) -> None:
    for node in stage.http:
        stage.history.add("after_upgrade", node=node, results=_results(stage, node, period))


def expected(
    stage: Stage, period: tuple[int, int], old: list[Entry], new: list[Entry]
) -> list[Entry]:
    """The final requests that are due, given each release's `--input`."""
    (stopped,) = of_kind(read(stage.folder / "history.jsonl"), "stopped")
    listed = _results(stage, "node-0", period)["requests"]
    due = choose(stopped, listed, old, new)
    shown = {_root(row): row for row in listed}
    for row in [row for row in due if shown.get(_root(row)) != row][:KEPT_WHOLE]:
        stage.history.add("undue", due=row, listed=shown.get(_root(row)))
    return due


def choose(stopped: Entry, listed: list[Entry], old: list[Entry], new: list[Entry]) -> list[Entry]:
    """Each request of `new`, as `listed` has it if the manual allows that.

    One window parts the two releases' requests. It lies between the last seal that the old
    release showed and its end.
    """
    shown, earlier = ({_root(row): row for row in rows} for rows in (listed, old))
    kept = {key for key in earlier if not any(_changes(earlier[key], shown.get(key), ""))}
    ends = [_window(shown[key]) + WINDOW for key in kept]
    latest = max([stopped["sealed"], *(end for end in ends if end < stopped["time"])])
    # A request that both releases make alike does not show which of them made it.
    renewed = (
        _window(row) for row in new if _root(row) not in kept and shown.get(_root(row)) == row
    )
    seam = min([latest, *(window for window in renewed if window >= stopped["sealed"])])

    def due(row: Entry) -> Entry:
        key = _root(row)
        got = shown.get(key, row)
        if _window(row) < seam:
            return got if key in kept else earlier.get(key, row)
        if _window(row) >= stopped["time"] + RELEARNING:
            return row
        return got if _without_habits(got) == _without_habits(row) else row

    return [due(row) for row in new]


def _root(request: Entry) -> tuple[str, str, int]:
    """Releases may give a request different ids."""
    hop = request["hops"][0]
    return hop["host"], hop["client"], hop["start_mono_ns"]


def _window(request: Entry) -> int:
    return int(request["id"][:WINDOW_DIGITS], 16) * WINDOW


def _without_habits(request: Entry) -> Entry:
    """Less the doubt `carried`, and what is learnt: which links are proven, and what is a lock."""

    def doubts(part: Entry) -> Entry:
        return {"doubts": [doubt for doubt in part["doubts"] if doubt != "carried"]}

    blame: Counter[str] = Counter()
    for row in request["blame"]:
        kind = "wait" if row["kind"] == "lock" else row["kind"]
        blame[digest(row | {"kind": kind, "ns": None})] += row["ns"]
    hops = [
        hop | doubts(hop) | {"evidence": hop["evidence"].replace("inferred", "proven")}
        for hop in request["hops"]
    ]
    # A release with no `certainty` called every request with no doubt complete.
    certainty = request.get("certainty", "complete" if request["complete"] else "doubtful")
    truthful = (certainty == "complete", certainty == "doubtful") == (
        request["complete"],
        bool(request["doubts"]),
    )
    marks = {"complete": truthful, "certainty": truthful}
    return request | doubts(request) | marks | {"blame": blame, "hops": hops}


def _results(stage: Stage, node: str, period: tuple[int, int]) -> Entry:
    def lines(question: str) -> list[Entry]:
        return get(stage.http[node], f"{question}?range={span(*period)}").lines() or []

    return {
        question: stage.wait_for(f"{node} to list {question}", lambda: lines(question))
        for question in ("windows", "requests")
    }


def refuses_other_rules(audit: Entry) -> bool:
    return "an earlier release sliced" in (audit["error"] or "") and not audit["summary"]


def rightly_refused(audit: Entry, history: list[Entry]) -> bool:
    """The manual lets a deep audit refuse what the last release sliced.

    Both slice the simulated hosts alike, so the audit of one of those alone owes a verdict.
    """
    ends = [stopped["time"] + RELEARNING for stopped in of_kind(history, "stopped")]
    if audit["host"] or not refuses_other_rules(audit) or audit["begin"] >= max(ends, default=0):
        return False
    return bool(audit["end"] - audit["begin"] <= AUDIT_PIECE)


def old_results_stay(history: list[Entry]) -> Iterator[str]:
    for before in of_kind(history, "before_upgrade"):
        for entry in of_kind(history, "after_upgrade"):
            if place := next(_changes(before["results"], entry["results"], ""), None):
                yield f"{at(entry)} has changed {place}"


def upgrade_makes_nothing_late(history: list[Entry]) -> Iterator[str]:
    """A collector's first events may be late already, since it joins a cluster that is sealing."""
    for stopped in of_kind(history, "stopped"):
        for entry in of_kind(history, "audit"):
            late = entry["answer"]["unmatched"]["late"]
            if entry["time"] > stopped["time"] and late != stopped["late"]:
                yield f"{at(entry)} has {late} late events, and the old release {stopped['late']}"


def _changes(old: Any, new: Any, place: str) -> Iterator[str]:
    """A later release may add fields."""
    if isinstance(old, dict) and isinstance(new, dict) and old.keys() <= new.keys():
        for key in old:
            yield from _changes(old[key], new[key], f"{place}.{key}")
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new)):
            yield from _changes(*pair, f"{place}[{index}]")
    elif old != new:
        yield f"{place} from {old!r:.100} to {new!r:.100}"
