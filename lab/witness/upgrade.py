"""The upgrade from an earlier release, under load, while that release's senders go on."""

import json
from collections.abc import Iterator
from typing import Any

from lab.cluster import STITCH
from lab.witness.history import Entry, at, of_kind
from lab.witness.progress import await_seal
from lab.witness.readers import get, span
from lab.witness.rig import Rig


def install(rig: Rig, program: str) -> None:
    """For each stitcher's next start."""
    for node in rig.nodes:
        node.command[node.command.index("serve") - 1] = program


def perform(rig: Rig, period: tuple[int, int]) -> None:
    """Once `period` is final. Stitchers are killed, so that the new ones find work half done."""
    await_seal(rig, period[1])
    rig.history.add("before_upgrade", results=_results(rig, "node-0", period))
    for node in rig.nodes:
        node.kill()
        node.peak = 0  # That release had no hard cap.
    install(rig, STITCH)
    rig.wait(3)
    rig.history.add("upgraded")
    for node in rig.nodes:
        node.start()


def ask_again(rig: Rig, period: tuple[int, int]) -> None:
    for node in rig.http:
        rig.history.add("after_upgrade", node=node, results=_results(rig, node, period))


def _results(rig: Rig, node: str, period: tuple[int, int]) -> Entry:
    def lines(question: str) -> list[Entry]:
        path = f"/api/v1/{question}?range={span(*period)}"
        status, body, _ = get(rig.ip, rig.http[node], path, 60)
        return [json.loads(line) for line in body.splitlines()] if status == 200 else []

    return {
        question: rig.wait_for(f"{node} to list {question}", lambda: lines(question))
        for question in ("windows", "requests")
    }


def old_results_stay(history: list[Entry]) -> Iterator[str]:
    for before in of_kind(history, "before_upgrade"):
        for entry in of_kind(history, "after_upgrade"):
            if place := next(_changes(before["results"], entry["results"], ""), None):
                yield f"{at(entry)} has changed {place}"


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
