"""Provisional answers, against the requests that were made."""

from collections import Counter
from collections.abc import Callable, Iterator

from lab.witness.history import Entry, at, last_of, of_kind

WINDOW_DIGITS = 8  # A request's id begins with its window.


def previews_invent_nothing(history: list[Entry]) -> Iterator[str]:
    """A provisional list may lack requests, but has none that was not made, and none twice."""
    for entry, ids in _unknown(history, lambda request: request[WINDOW_DIGITS:]):
        yield f"{at(entry)} has {len(ids)} that were not made, such as {ids[0]}"
    for entry in of_kind(history, "requests"):
        ids = [row["id"] for row in entry["answer"] if not row["final"]]
        if len(set(ids)) < len(ids):
            yield f"{at(entry)} has a provisional request twice"


def previews_fit_their_windows(history: list[Entry]) -> Iterator[str]:
    """A request is previewed in its own window, and so under the id that it keeps."""
    for entry, ids in _unknown(history, lambda request: request):
        yield f"{at(entry)} has {len(ids)} ids that never become final, such as {ids[0]}"
    counts: Counter[int] = Counter()
    for row in _made(history, "windows"):
        counts[row["start_ns"]] = max(counts[row["start_ns"]], row["requests"])
    for entry in of_kind(history, "windows") if counts else ():
        for row in entry["answer"]:
            if not row["final"] and row["requests"] > (count := counts[row["start_ns"]]):
                yield f"{at(entry)} has {row}, where {count} requests were made"


def _made(history: list[Entry], question: str) -> list[Entry]:
    """The cluster's last answer may have expired in part, and --input lacks real collectors."""
    pairs = zip(of_kind(history, "clean"), last_of(history, question))
    return [row for clean, last in pairs for row in clean[question] + last["answer"]]


def _unknown(history: list[Entry], key: Callable[[str], str]) -> Iterator[tuple[Entry, list[str]]]:
    made = {key(row["id"]) for row in _made(history, "requests")}
    for entry in of_kind(history, "requests") if made else ():
        rows = (row for row in entry["answer"] if not row["final"])
        if ids := [row["id"] for row in rows if key(row["id"]) not in made]:
            yield entry, ids
