"""Checks on what is worked out from final results long after they were sealed."""

from collections.abc import Iterator
from typing import Any

from lab.witness.history import DERIVED, Entry, at, lacks_supplement, last_of, of_kind


def derived_answers_stay(history: list[Entry]) -> Iterator[str]:
    """The same question about final results has one answer, unless it says what has gone."""
    first: dict[Any, Entry] = {}
    for entry in (entry for entry in history if entry["kind"] in (*DERIVED, "show")):
        if (history[0]["expires"] and entry["note"]) or lacks_supplement(entry):
            continue
        earlier = first.setdefault(
            str([entry["kind"], entry["ranges"], entry["parameters"]]), entry
        )
        if entry["answer"] != earlier["answer"]:
            yield f"{at(entry)} has {entry['answer']}, and {at(earlier)} {earlier['answer']}"


def thinning_keeps_counts(history: list[Entry]) -> Iterator[str]:
    """Every window stays, with its counts and percentiles, and so does every incident."""
    for clean in of_kind(history, "clean") if history[0]["thins"] else ():
        for entry in last_of(history, "windows") + last_of(history, "incidents"):
            if entry["answer"] != (expected := clean[entry["kind"]]):
                yield f"{at(entry)} has {entry['answer']!r:.150}, and --input {expected!r:.150}"
        if not any("only examples" in (e["note"] or "") for e in of_kind(history, "slowest")):
            yield "nothing was thinned"
