"""Checks on jobs, against the logs of the shop and its workers."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from typing import Any

from lab.queues.services.work import QUEUE
from lab.witness import checks, stored
from lab.witness.history import LINKS, SECOND, WINDOW, Entry, at, last_of, of_kind, window_of
from lab.witness.shop import KEPT_AFTER, SHOP, WORKERS

Found = Iterator[str]
TAIL = 2 * SECOND  # What a killed collector had not yet sent or spooled.
EDGE = SECOND  # Between an event and the line that logs it.
LONG_WAIT = 4 * SECOND  # It is a backlog by all of the manual's rules.
LEAST_WAIT = SECOND // 2  # A shorter one is none.
KNOWN_ERROR = 70 * SECOND // 1000  # Of a wait, after collectors reconnect.
WRITTEN = 15 * SECOND  # For an incident that is due to be stored.


class Logs:
    """Their times are monotonic, as hops' are."""

    def __init__(self, history: list[Entry]) -> None:
        (logs,) = of_kind(history, "logs")
        self._history, self.offset = history, logs["offset"]
        self.puts: dict[int, Entry] = {put["order"]: put for put in logs["puts"]}
        self.runs: list[Entry] = logs["runs"]  # By host, and then by time.
        self._before = {run["order"]: self.runs[n - 1] for n, run in enumerate(self.runs)}
        self._lines = sorted(logs["puts"] + self.runs, key=lambda line: int(line["began"]))
        self._times = [line["began"] for line in self._lines]

    def within(self, row: Entry) -> list[Entry]:
        """The lines that a request's root wrote."""
        begin, end = row["span"]
        lines = self._lines[bisect_left(self._times, begin) : bisect_right(self._times, end)]
        own = [line for line in lines if line["host"] == row["host"]]
        return [line for line in own if line["event"] == "ran" or line["port"] == row["port"]]

    @cached_property
    def _gaps(self) -> list[tuple[str, int, int]]:
        """From a collector's death until the cluster first lists the next one's stream."""
        gaps = []
        for end in of_kind(self._history, "ended"):
            back = min(
                e["time"] for e in of_kind(self._history, "mended") if e["time"] > end["time"]
            )
            gaps.append((end["host"], end["time"] - TAIL - self.offset, back + EDGE - self.offset))
        return gaps

    def untraced(self, begin: int, end: int, *hosts: str) -> bool:
        return any(host in hosts and begin < to and since < end for host, since, to in self._gaps)

    def may_lack(self, line: Entry) -> bool:
        """The manual lets a worker's first job be missed, also after a collector's start."""
        if line["event"] == "put":
            return self.untraced(line["began"], line["ns"], SHOP)
        before = self._before[line["order"]]
        return before["host"] != line["host"] or self.untraced(
            before["ns"], line["ns"], line["host"]
        )

    def about(self, line: Entry, lacking: dict[int, list[str]]) -> set[str]:
        """The hosts that windows lack around that line's time."""
        begin = (line["began"] + self.offset - EDGE) // WINDOW * WINDOW
        starts = range(begin, line["ns"] + self.offset + EDGE, WINDOW)
        return {host for start in starts for host in lacking.get(start, ())}

    def waits(self, begin: int, end: int) -> list[int]:
        """Of the messages that were in the queue at some time of that range of the wall clock."""
        spans = ((self.puts[run["order"]]["began"], run["began"]) for run in self.runs)
        return [
            to - since
            for since, to in spans
            if since + self.offset <= end and begin <= to + self.offset
        ]


def _lacking(history: list[Entry]) -> dict[int, list[str]]:
    rows = last_of(history, "windows")[0]["answer"]
    return {row["start_ns"]: row["sealed_without"] for row in rows if row["sealed_without"]}


def _key(line: Entry) -> tuple[str, int]:
    return line["event"], line["order"]


def _with_late(entry: Entry) -> bool:
    return bool(entry["parameters"].get("late") == "true")


def jobs_count_once(history: list[Entry]) -> Found:
    """No list has a job or an order that is not logged, or one twice.

    At the end it lacks only those of a host that its windows lack, and with `late` none.
    """
    logs, lacking = Logs(history), _lacking(history)
    traced = [line for line in [*logs.puts.values(), *logs.runs] if not logs.may_lack(line)]
    in_time = [line for line in traced if line["host"] not in logs.about(line, lacking)]
    for entry in of_kind(history, "linked"):
        seen: Counter[tuple[str, int]] = Counter()
        for row in entry["answer"]:
            if row["origin"] == "job" or row["host"] == SHOP:
                lines = logs.within(row)
                seen.update(map(_key, lines))
                if len(lines) != 1 and not row["marked"]:
                    yield f"{at(entry)} has {row['id']}, which logged {len(lines)} lines"
        if twice := [key for key, count in seen.items() if count > 1]:
            yield f"{at(entry)} has {len(twice)} twice, such as {twice[0]}"
        due = set(map(_key, traced if _with_late(entry) else in_time)) if entry["last"] else set()
        if lacks := due - seen.keys():
            yield f"{at(entry)} lacks {len(lacks)} of {len(due)}, such as {sorted(lacks)[:5]}"


def _jobs(history: list[Entry], logs: Logs) -> Iterator[tuple[Entry, Entry, Entry, Entry]]:
    """Each listed job that logged one line: its answer, itself, that line and its order's put."""
    for entry in of_kind(history, "linked"):
        for job in entry["answer"]:
            if job["origin"] == "job" and len(lines := logs.within(job)) == 1:
                yield entry, job, lines[0], logs.puts[lines[0]["order"]]


def proven_producers_are_right(history: list[Entry]) -> Found:
    """In any answer, provisional ones too."""
    logs = Logs(history)
    orders: dict[str, set[int]] = {}
    for entry in of_kind(history, "linked"):
        for row in entry["answer"]:
            orders.setdefault(row["id"], set()).update(one["order"] for one in logs.within(row))
    for entry in of_kind(history, "linked"):
        for job in (row for row in entry["answer"] if row["producer_evidence"] == "proven"):
            if not (made := orders.get(job["producer"], set())) & orders[job["id"]]:
                yield f"{at(entry)} has {job['id']} of {orders[job['id']]}, proven to be of {made}"


def stored_jobs_are_linked(history: list[Entry]) -> Found:
    """At the end and both ways, unless the final windows lack either host."""
    logs, lacking = Logs(history), _lacking(history)
    lists = {
        e["time"]: {r["id"]: r["jobs"] for r in e["answer"]} for e in last_of(history, "linked")
    }
    for entry, job, run, put in _jobs(history, logs):
        late = any(line["host"] in logs.about(line, lacking) for line in (run, put))
        if not entry["last"] or late or logs.may_lack(put):
            continue
        if not job["producer"]:
            yield f"{at(entry)} has {job['id']} with no producer: {job['producer_missing']}"
        elif job["id"] not in lists[entry["time"]].get(job["producer"], ()):
            yield f"{at(entry)} has {job['id']}, which its producer does not list"


def waits_are_exact(history: list[Entry]) -> Found:
    """All hosts have one clock here."""
    return _waits_off_by(history, checks.CLOCK_SLACK)


def waits_are_close(history: list[Entry]) -> Found:
    """Within what the known issues give, while the last check fails."""
    return _waits_off_by(history, KNOWN_ERROR)


def _waits_off_by(history: list[Entry], slack: int) -> Found:
    for entry, job, run, put in _jobs(history, Logs(history)):
        least = job["span"][0] - put["ns"] - slack
        most = run["began"] - put["began"] + slack
        if job["queued_ns"] is not None and not least <= job["queued_ns"] <= most:
            yield f"{at(entry)} has {job['id']} queued for {job['queued_ns']}, not {least}..{most}"


def links_change_nothing(history: list[Entry]) -> Found:
    """A final request may gain jobs, and a final job its producer. Nothing else changes or goes.

    Links may be out of reach if the answer says so.
    """
    first: dict[Any, tuple[Entry, Any]] = {}
    for entry in of_kind(history, "linked"):
        for row in entry["answer"] if not _with_late(entry) else ():
            if not row["final"]:
                continue
            earlier, expected = first.setdefault(row["id"], (entry, row["hash"]))
            if row["hash"] != expected:
                yield f"{row['id']} differs between {at(earlier)} and {at(entry)}"
            link = [row[key] for key in LINKS if key != "jobs"]
            if row["producer"]:
                first.setdefault((row["id"], "producer"), (entry, link))
            earlier, expected = first.get((row["id"], "producer"), (entry, link))
            if link != expected and (row["producer"] or entry["last"] or not entry["note"]):
                yield f"{row['id']} has {expected} in {at(earlier)}, and {link} in {at(entry)}"
            if row["jobs"]:
                first.setdefault((row["id"], "jobs"), (entry, row["jobs"]))
            earlier, expected = first.get((row["id"], "jobs"), (entry, []))
            if entry["last"] and not set(expected) <= set(row["jobs"]):
                yield f"{row['id']} has {expected} in {at(earlier)}, and not in {at(entry)}"


def jobs_stay_out_of_users_figures(history: list[Entry]) -> Found:
    """Nor are their calls users' requests, unless a worker had no collector."""
    logs = Logs(history)
    for entry in of_kind(history, "requests") + of_kind(history, "slowest"):
        if ids := [row["id"] for row in entry["answer"] if row["host"] in WORKERS]:
            yield f"{at(entry)} has {len(ids)} jobs, such as {ids[0]}"
    for entry in of_kind(history, "linked"):
        for row in entry["answer"]:
            stray = row["origin"] == "outside" and row["host"] != SHOP
            if stray and not logs.untraced(*row["span"], *WORKERS):
                yield f"{at(entry)} has {row['id']} at {row['host']} as a user's request"
    for users in last_of(history, "requests")[:1]:
        latencies: dict[int, list[int]] = {}
        for row in users["answer"]:
            latencies.setdefault(window_of(row), []).append(row["latency"])
        rejoined = stored.rejoined_windows(history)
        for entry in of_kind(history, "windows"):
            for row in entry["answer"]:
                if not row["final"] and (not row["stored"] or row["start_ns"] in rejoined):
                    continue
                own = latencies.get(row["start_ns"], [])
                if row["requests"] != len(own) or (row["p99_ns"] or 0) > max(own, default=0):
                    yield f"{at(entry)} has {row}, where users' requests took {own}"


def _count(times: list[int], begin: int, end: int) -> int:
    return bisect_left(times, end) - bisect_left(times, begin)


def queues_match_the_logs(history: list[Entry]) -> Found:
    """No count is too high, and of a final range none is too low but for hosts that it lacks."""
    logs, lacking = Logs(history), set(_lacking(history))
    ends = sorted(window_of(row) for row in last_of(history, "job")[0]["answer"])
    final_at = {row["start_ns"]: e["time"] for e, row in reversed(list(checks.final_rows(history)))}
    logged = {"made": [*logs.puts.values()], "started": logs.runs}
    times = {key: sorted(one["began"] + logs.offset for one in logged[key]) for key in logged}
    for entry in of_kind(history, "queues"):
        for row in (row for row in entry["answer"] if row["queue"] == QUEUE):
            begin, end = row["from_ns"], row["to_ns"]
            final = entry["last"] or final_at.get(end + EDGE, entry["time"]) < entry["asked"]
            whole = final and lacking.isdisjoint(range(begin - EDGE, end + EDGE, WINDOW))
            whole &= not logs.untraced(begin - logs.offset, end - logs.offset, SHOP, *WORKERS)
            for key, moments in times.items():
                least = _count(moments, begin + EDGE, end - EDGE) if whole else 0
                if not least <= row[key] <= (most := _count(moments, begin - EDGE, end + EDGE)):
                    yield f"{at(entry)} has {row[key]} {key}, and the logs {least} to {most}"
            if final and row["jobs"] != (count := _count(ends, begin, end)):
                yield f"{at(entry)} has {row['jobs']} jobs, and the list {count}"
            waits = logs.waits(end - EDGE, end + EDGE)
            if row["waiting"] > len(waits) or row["oldest_ns"] > max(waits, default=0) + EDGE:
                yield (
                    f"{at(entry)} has {row['waiting']} waiting for up to {row['oldest_ns']}, "
                    f"and the logs {len(waits)} for up to {max(waits, default=0)}"
                )


def backlogs_are_true(history: list[Entry]) -> Found:
    """Each that is told is in the logs, and each in the logs is listed if all of it was traced."""
    logs = Logs(history)
    told = [(e, one) for e in of_kind(history, "why") for one in e["answer"].get("backlogs", ())]
    told += [
        (e, r["backlog"]) for e in of_kind(history, "queues") for r in e["answer"] if r["backlog"]
    ]
    for entry, backlog in told:
        longest = max(logs.waits(backlog["began_ns"], backlog["range"]["to_ns"]), default=0)
        if longest < LEAST_WAIT or backlog["peak_wait_ns"] > longest + EDGE:
            yield f"{at(entry)} says '{backlog['verdict']}', and the longest wait was {longest}"
    long = [r["began"] for r in logs.runs if r["began"] - logs.puts[r["order"]]["ns"] > LONG_WAIT]
    if not long:
        yield "the logs have no backlog"
    for entry in last_of(history, "told") if long else ():
        listed = [row for row in entry["answer"] if row["state"] == "backlog"]
        for row in listed:
            if (
                row["ended_ns"] is None
                or max(logs.waits(row["from_ns"], row["to_ns"]), default=0) < LEAST_WAIT
            ):
                yield f"{at(entry)} lists {row}"
        first = min(long)
        if not logs.untraced(0, first + LONG_WAIT, SHOP, *WORKERS) and not any(
            row["from_ns"] <= first + logs.offset <= row["to_ns"] for row in listed
        ):
            yield f"{at(entry)} lacks the backlog at {first + logs.offset}"


def stored_incidents_stay(history: list[Entry]) -> Found:
    """Once it is due to be stored, an incident is in every later list, in the same words."""
    kept: dict[str, tuple[Entry, Entry]] = {}
    for entry in of_kind(history, "told"):
        for earlier, row in kept.values():
            if earlier["time"] < entry["asked"] and row not in entry["answer"]:
                yield f"{at(entry)} lacks what {at(earlier)} had: {row}"
        for row in entry["answer"]:
            if row["ended_ns"] and entry["asked"] > row["ended_ns"] + KEPT_AFTER * SECOND + WRITTEN:
                kept.setdefault(str(row), (entry, row))
    if not kept:
        yield "no incident was old enough to be stored"


OF_JOBS: list[checks.Check] = [
    jobs_count_once,
    proven_producers_are_right,
    stored_jobs_are_linked,
    waits_are_exact,
    waits_are_close,
    links_change_nothing,
    jobs_stay_out_of_users_figures,
    queues_match_the_logs,
    backlogs_are_true,
    stored_incidents_stay,
]
# These need a recording of the load, or a sender's own count.
_OF_RECORDINGS = (
    checks.counts_once,
    checks.deep_audit_agrees,
    checks.equals_a_clean_run,
    checks.final_waits_for_hosts,
    stored.only_silence_passes,
    stored.split_requests_are_marked,
    stored.supplements_make_whole,
)


def checks_of(history: list[Entry]) -> list[checks.Check]:
    if not of_kind(history, "clean"):
        return [checks.recovers]
    return [check for check in checks.CHECKS if check not in _OF_RECORDINGS] + OF_JOBS
