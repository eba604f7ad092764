"""Checks on windows that are stored before they are final, and on their supplements."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from lab.witness.history import SECOND, WINDOW, Entry, at, last_of, of_kind, real_hosts, window_of

LAST_BATCH = 3 * SECOND  # By so much a host's silence may have begun before it was frozen.
CLOCK_SLACK = SECOND // 50
REJOINED_AFTER = 62 * SECOND  # So long after a host's return, a request may have begun without it.
_MAY_CHANGE = {"final": None, "waiting_for": None}


def split_windows(history: list[Entry]) -> set[int]:
    """Those whose requests may lack a frozen host. A request's hops can end a window apart."""
    frozen = {entry["who"] for entry in of_kind(history, "frozen") + of_kind(history, "passed")}
    return {
        row["start_ns"] + WINDOW * offset
        for entry in last_of(history, "windows")[:1]
        for row in entry["answer"]
        if any(f"sender-{host}" in frozen for host in row["sealed_without"])
        for offset in (-1, 0, 1)
    }


def rejoined_windows(history: list[Entry]) -> set[int]:
    """Those that may change until they are final: a host that they lacked has come back."""
    return {
        start
        for entry in last_of(history, "audit")[:1]
        for part in entry["answer"]["supplements"]
        if part["joined"]
        for start in range(part["from_ns"] - WINDOW, part["to_ns"] + REJOINED_AFTER, WINDOW)
    }


def returned_hosts_are_joined(history: list[Entry]) -> Iterator[str]:
    """Final windows lack a frozen host only if it was retired. Others must equal a clean run."""
    ended = {entry["host"] for entry in of_kind(history, "ended")}
    frozen = {entry["who"].removeprefix("sender-") for entry in of_kind(history, "frozen")}
    for entry in last_of(history, "windows")[:1] if not history[0]["expires"] else ():
        for row in entry["answer"]:
            if hosts := set(row["sealed_without"]) & frozen - ended:
                yield f"{row['start_ns']} is final without {sorted(hosts)}, which came back"


def only_silence_passes(history: list[Entry]) -> Iterator[str]:
    """No window goes without a host, but for the time in which that one was frozen or ended."""
    ended = {entry["host"] for entry in of_kind(history, "ended")}
    for entry in of_kind(history, "windows") if not history[0]["expires"] else ():
        for row in entry["answer"]:
            sent = row["start_ns"] + of_kind(history, "pace")[0]["delay"]
            for host in set(row["sealed_without"]) - ended:
                if not any(
                    one["who"] == f"sender-{host}"
                    and one["since"] - LAST_BATCH < sent < one["time"] + LAST_BATCH
                    and one["time"] - one["since"] > history[0]["wait"] - LAST_BATCH
                    for one in of_kind(history, "frozen")
                ):
                    yield f"{row['start_ns']} was stored without {host}, which was sending"
    absent = {one["who"].removeprefix("sender-") for one in of_kind(history, "frozen")}
    for entry in last_of(history, "audit") if not history[0]["expires"] else ():
        parts, sums = entry["answer"]["supplements"], entry["answer"]["in_supplements"]
        if hosts := {part["host"] for part in parts} - ended - absent:
            yield f"{at(entry)} has supplements of {sorted(hosts)}, which were sending"
        if sums["arrived"] != sum(part["arrived"] for part in parts):
            yield f"{at(entry)} has {sums} in supplements, and lists {parts}"


def stored_never_changes(history: list[Entry]) -> Iterator[str]:
    """Over time and between stitchers, unless it is not final and a host has come back for it."""
    first: dict[Any, tuple[Entry, Any]] = {}
    rejoined = rejoined_windows(history)

    def same(key: Any, entry: Entry, value: Any) -> Iterator[str]:
        earlier, expected = first.setdefault(key, (entry, value))
        if value != expected:
            yield f"{key} is {expected} in {at(earlier)}, and {value} in {at(entry)}"

    for entry in of_kind(history, "windows"):
        for row in entry["answer"]:
            if row["final"] and not row["stored"]:
                yield f"{at(entry)} has {row}, which is final and not stored"
            elif row["final"] or (row["stored"] and row["start_ns"] not in rejoined):
                yield from same(("window", row["start_ns"]), entry, row | _MAY_CHANGE)
    for entry in of_kind(history, "stored") + last_of(history, "requests"):
        lists: dict[int, list[str]] = {begin: [] for begin, _ in entry["ranges"]}
        for row in entry["answer"]:
            lists.setdefault(window_of(row), []).append(row["hash"])
        for start, hashes in lists.items() if not history[0]["expires"] else ():
            if entry["kind"] == "requests" or start not in rejoined:
                yield from same(("requests", start), entry, hashes)


def stored_waits_for_hosts(history: list[Entry]) -> Iterator[str]:
    """A frozen host is passed only after the wait, and is then named. Etcd is never passed."""
    retired = {entry["host"] for entry in of_kind(history, "ended")}
    lag = min([0, *(pace["delay"] for pace in of_kind(history, "pace"))])
    for frozen in of_kind(history, "frozen") if not history[0]["expires"] else ():
        host = frozen["who"].removeprefix("sender-")
        wait = 2**62 if host.startswith("etcd") else history[0]["wait"] - LAST_BATCH
        unsent = frozen["since"] + CLOCK_SLACK - (0 if host.startswith("real") else lag)
        for entry in of_kind(history, "windows") if host not in retired else ():
            for row in entry["answer"] if entry["time"] < frozen["time"] else ():
                if not row["stored"] or row["start_ns"] + WINDOW <= unsent:
                    continue
                if entry["time"] < frozen["since"] + wait:
                    yield f"{at(entry)} has {row['start_ns']} stored while {host} is awaited"
                elif host not in row["sealed_without"]:
                    yield f"{at(entry)} has {row}, which does not name the frozen {host}"


def previews_name_what_they_lack(history: list[Entry]) -> Iterator[str]:
    """Each names every host that was frozen from before it until the answer."""
    lag = min([0, *(pace["delay"] for pace in of_kind(history, "pace"))])
    for frozen in of_kind(history, "frozen") if history[0]["previews"] else ():
        if (host := frozen["who"].removeprefix("sender-")) == frozen["who"]:
            continue
        for entry in of_kind(history, "windows"):
            for row in entry["answer"] if entry["time"] < frozen["time"] else ():
                lacks = row["start_ns"] > frozen["since"] + CLOCK_SLACK - lag and not row["stored"]
                if lacks and host not in row["waiting_for"] + row["sealed_without"]:
                    yield f"{at(entry)} has {row['start_ns']} without {host}, and does not say so"


def previews_count_exactly(history: list[Entry]) -> Iterator[str]:
    """A preview counts every request that began on a host which it does not say that it lacks."""
    roots: dict[int, Counter[str]] = {}
    for clean in of_kind(history, "clean") if history[0]["previews"] else ():
        for request in clean["requests"]:
            roots.setdefault(window_of(request), Counter())[request["host"]] += 1
    for entry in of_kind(history, "windows") if roots else ():
        for row in entry["answer"]:
            made = roots.get(row["start_ns"], Counter())
            lacks = row["waiting_for"] + row["sealed_without"]
            due = sum(count for host, count in made.items() if host not in lacks)
            if not row["stored"] and not due <= row["requests"] <= made.total():
                yield f"{at(entry)} has {row}, though its hosts began {due}"


def counters_follow_stored(history: list[Entry]) -> Iterator[str]:
    """A stitcher counts the stored requests since its start: those of a run of whole windows.

    It may lack what a rejoin has yet to add, but not at the end.
    """
    first_rejoined = min(rejoined_windows(history), default=2**63)
    for windows in last_of(history, "windows")[:1] if not history[0]["expires"] else ():
        before = {0: 0}  # How many requests precede each window's end.
        total = 0
        for row in windows["answer"]:
            before[row["start_ns"] + WINDOW] = total = total + row["requests"]
        for entry in of_kind(history, "counted"):
            stored = {count for end, count in before.items() if end <= entry["stored_before_ns"]}
            ends = {total} if entry["last"] else stored
            may_lack = not entry["last"] and first_rejoined < entry["stored_before_ns"]
            exact = any(end - entry["answer"] in stored for end in ends)
            if not exact and not (may_lack and entry["answer"] <= max(stored)):
                yield f"{at(entry)} is {entry['answer']}, with {max(stored)} of {total} stored"


def exports_follow_stored(history: list[Entry]) -> Iterator[str]:
    """Every stored request is exported and no other, also while a host stays silent.

    What a rejoin has changed since is left to `exports_follow_rejoins`.
    """
    rejoined = rejoined_windows(history)
    yield from _exports_differ(history, lambda start: start not in rejoined)
    for entry in of_kind(history, "passed"):
        if not entry["exported"]:
            yield f"nothing after {entry['since']} was exported while {entry['who']} was silent"


def exports_follow_rejoins(history: list[Entry]) -> Iterator[str]:
    """The same for the windows that a host has come back for."""
    return _exports_differ(history, rejoined_windows(history).__contains__)


def _exports_differ(history: list[Entry], wanted: Callable[[int], bool]) -> Iterator[str]:
    exported = (name for entry in of_kind(history, "export") for name in entry["ids"])
    sent = {name for name in exported if wanted(window_of({"id": name}))}
    for entry in last_of(history, "every")[:1] if history[0]["exports"] else ():
        stored = {row["id"] for row in entry["answer"] if wanted(window_of(row))}
        if stored - sent:
            yield f"{len(stored - sent)} were never exported, such as {min(stored - sent)}"
        if sent - stored:
            yield f"{len(sent - stored)} are exported and not stored, such as {min(sent - stored)}"


def split_requests_are_marked(history: list[Entry]) -> Iterator[str]:
    """Each was made, has a doubt if it lacks hops, and takes no traced host for external."""
    split, real = split_windows(history), real_hosts(history)
    for clean, entry in zip(of_kind(history, "clean"), last_of(history, "requests")):
        made = {row["id"]: row for row in clean["requests"]}
        for row in entry["answer"]:
            if window_of(row) not in split or row["host"] in real:
                continue
            if not (whole := made.get(row["id"])):
                yield f"{at(entry)} has {row}, which was not made"
            elif row["shape"] != whole["shape"] and not row["marked"]:
                yield f"{at(entry)} has {row['id']} without some hops, and without a doubt"
            elif row["external"] and not whole["external"]:
                yield f"{at(entry)} has {row['id']} with {row['external']} ns in an untraced server"


def supplements_make_whole(history: list[Entry]) -> Iterator[str]:
    """With `late`, the fleet's requests have the hops and parents of --input's, each once."""
    real = real_hosts(history)
    for clean in of_kind(history, "clean") if not history[0]["expires"] else ():
        expected = Counter(row["shape"] for row in clean["every"])
        for entry in last_of(history, "with_late"):
            rows = [row for row in entry["answer"] if row["host"] not in real]
            if (got := Counter(row["shape"] for row in rows)) != expected:
                extra = [row["id"] for row in rows if got[row["shape"]] > expected[row["shape"]]]
                lacks = [row["id"] for row in clean["every"] if not got[row["shape"]]]
                yield (
                    f"{at(entry)} lacks {len(lacks)} of --input's {expected.total()}, such as "
                    f"{lacks[:2]}, and has {len(extra)} others, such as {extra[:2]}"
                )
    answers = last_of(history, "with_late") if not history[0]["expires"] else []
    for entry in answers[1:]:
        if entry["answer"] != answers[0]["answer"]:
            yield f"{at(entry)} differs from {at(answers[0])}"
