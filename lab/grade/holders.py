"""Scores who is named as a lock's holder."""

from bisect import bisect_right
from collections import Counter, defaultdict

from lab.grade.truth import Json, Truth

Blame = Counter[tuple[object, str, int]]  # Nanoseconds by request, host and holder.


def _true_blame(truth: Truth) -> Blame:
    timelines: defaultdict[tuple[str, str], list[tuple[int, int, int]]] = defaultdict(list)
    for hold in sorted(truth.holds, key=lambda hold: int(hold["end_mono_ns"])):
        span = hold["end_mono_ns"], hold["start_mono_ns"], hold["tid"]
        timelines[hold["host"], hold["lock"]].append(span)
    blame: Blame = Counter()
    for wait in truth.waits:
        timeline = timelines[wait["host"], wait["lock"]]
        start, end = wait["start_mono_ns"], wait["end_mono_ns"]
        place = bisect_right(timeline, (start,))
        while place < len(timeline) and timeline[place][1] < end:
            released, taken, tid = timeline[place]
            blame[wait["request"], wait["host"], tid] += min(end, released) - max(start, taken)
            place += 1
    return blame


def score_holders(truth: Truth, graph_of: dict[object, Json]) -> Counter[str]:
    """held_ns: waiting while another thread held the lock. held_right_ns: given to that thread."""
    named: Blame = Counter()
    for request, graph in graph_of.items():
        for row in graph["blame"] + graph.get("followed", []):
            if row["kind"] == "lock" and row.get("holder"):
                named[request, row["host"], row["holder"]["tid"]] += row["ns"]
    true = _true_blame(truth)
    return Counter(held_ns=true.total(), held_right_ns=(true & named).total())
