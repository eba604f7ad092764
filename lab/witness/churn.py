"""Checks on hosts that die for good or are traced twice."""

from collections.abc import Iterator

from lab.witness.history import SECOND, Entry, at, last_of, of_kind
from lab.witness.hosts import SILENCE_LIMIT

# Seconds, for another fault that comes with the deaths. One timer after another would need 51.
SLACK = 15
LAST_BATCH = 3  # Seconds by which a host's timer may have begun before its death.


def dead_hosts_are_timed_apart(history: list[Entry]) -> Iterator[str]:
    """Each holds up the seal for the silence limit, no less and no more, and stays in `status`."""
    for entry in of_kind(history, "given_up"):
        if (waited := (entry["time"] - entry["died"]) / SECOND) > SILENCE_LIMIT + SLACK:
            yield f"{entry['host']} held up the seal for {waited:.1f} s"
    for end in of_kind(history, "ended"):
        if end["state"] != "silent" or not end.get("killed"):
            continue
        earliest = end["time"] + (SILENCE_LIMIT - LAST_BATCH) * SECOND
        for entry in of_kind(history, "status"):
            if entry["time"] < earliest and (entry["answer"]["final_before_ns"] or 0) > end["time"]:
                yield f"{at(entry)} has given up {end['host']} before the limit"
        for entry in last_of(history, "status"):
            states = [
                row["state"] for row in entry["answer"]["hosts"] if row["host"] == end["host"]
            ]
            if states != ["silent"]:
                yield f"{at(entry)} has the dead {end['host']} as {states}"


def doubles_are_refused(history: list[Entry]) -> Iterator[str]:
    for double in of_kind(history, "double"):
        if double["code"] != 1:
            yield f"{double['host']} ended with {double['code']}"
        for entry in of_kind(history, "status"):
            if any(row["host"] == double["host"] for row in entry["answer"]["hosts"]):
                yield f"{at(entry)} has {double['host']} on the roster"
