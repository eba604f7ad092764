"""Each check reads a history and yields what breaks its promise. None talks to a cluster."""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import cycle, pairwise
from typing import Any

from lab.witness.history import DISK_FAULTS, SECOND, WINDOW, Entry, at, last_of, of_kind
from lab.witness.views import short_cuts_agree

Found = Iterator[str]
CLOCK_SLACK = SECOND // 50  # The simulated hosts' clocks are 5 ms apart.
RECONNECT = 3 * SECOND  # After a fault, for connections and for an etcd election.
RUN_UP = 10 * SECOND  # A deep audit starts from a checkpoint before its range.


def _final_rows(history: list[Entry]) -> Iterator[tuple[Entry, Entry]]:
    for entry in of_kind(history, "windows"):
        yield from ((entry, row) for row in entry["answer"] if row["final"])


def recovers(history: list[Entry]) -> Found:
    """Once the faults are mended all goes on, and no stitcher ends but as the manual says."""
    for entry in of_kind(history, "stuck"):
        yield f"waited in vain for {entry['what']}"
    if not of_kind(history, "clean"):
        yield "the run did not reach its end"
    damaged = any("damage" in entry["faults"] for entry in of_kind(history, "fault"))
    for entry in of_kind(history, "exit"):
        if entry["who"].startswith("node") and not (damaged and "damaged at byte" in entry["said"]):
            yield f"{entry['who']} ended with {entry['code']}: {entry['said']}"


def counts_once(history: list[Entry]) -> Found:
    made = sum(entry["events"] for entry in of_kind(history, "made"))
    for entry in of_kind(history, "sender"):
        if entry["code"] != 0 or entry["report"]["acknowledged"] != made:
            yield f"of {made} events, the sender says {entry}"
    sent = made + sum(entry["events"] for entry in of_kind(history, "collector"))
    ended = bool(of_kind(history, "clean"))
    for entry in of_kind(history, "audit") + of_kind(history, "status"):
        count = entry["answer"]["acknowledged"]
        if ended and (count > sent or entry["last"] and count != sent):
            yield f"{at(entry)} counts {count} of {sent} events"
    for entry in of_kind(history, "status"):
        states = {host["state"] for host in entry["answer"]["hosts"]}
        if entry["answer"]["results_lost"] or states - {"open", "recovering", "closed"}:
            yield f"{at(entry)} reports lost results, or streams that are {sorted(states)}"


def accounts_for_events(history: list[Entry]) -> Found:
    for entry in of_kind(history, "audit"):
        audit = entry["answer"]
        owned = audit["in_graphs"] + sum(audit["unmatched"].values()) + audit["open"]
        if not audit["balanced"] or audit["open"] < 0 or owned != audit["acknowledged"]:
            yield f"{at(entry)} does not balance: {audit}"
    if history[0]["expires"]:
        return
    for audit, windows, requests in zip(
        *(last_of(history, question) for question in ("audit", "windows", "requests"))
    ):
        if sum(row["events"] for row in windows["answer"]) != audit["answer"]["acknowledged"]:
            yield f"{at(windows)} does not hold the acknowledged events"
        if sum(row["events"] for row in requests["answer"]) != audit["answer"]["in_graphs"]:
            yield f"{at(requests)} does not hold the events that are in graphs"
        if len({row["id"] for row in requests["answer"]}) != len(requests["answer"]):
            yield f"{at(requests)} has a request twice"


def deep_audit_agrees(history: list[Entry]) -> Found:
    """A range's raw batches must outlast one harmed disk, but not two."""
    audits = of_kind(history, "deep_audit")
    failed = [entry for entry in audits if entry["error"] is not None]
    harms = [e["time"] for e in of_kind(history, "fault") if e["faults"][0] in DISK_FAULTS]
    for entry in failed:
        if sum(time > entry["begin"] - RUN_UP for time in harms) < 2:
            yield f"the deep audit fails: {entry['error'].strip() or entry['summary']}"
    if failed or not audits:
        return
    # A range takes whole batches, so neighbouring ranges overlap a little.
    total = last_of(history, "audit")[0]["answer"]["acknowledged"]
    events = sum(entry["summary"]["events"] for entry in audits if not entry["host"])
    if events < total or any(entry["summary"]["open"] for entry in audits):
        yield f"the deep audit saw {events} of {total} events, or some are open"
    known = {row["id"] for row in last_of(history, "requests")[0]["answer"]} | {None}
    owners: list[str | None] = []
    for entry in audits:
        runs = sorted(entry["runs"], key=lambda run: int(run[0]))
        listed = [request for _, count, request in runs for _ in range(count)]
        if not runs:
            continue
        begin = runs[0][0]
        if begin > len(owners) or any(a[0] + a[1] != b[0] for a, b in pairwise(runs)):
            yield f"from {entry['begin']}, events are listed twice or not at all"
        if owners[begin:] != listed[: len(owners) - begin] or set(listed) - known:
            yield f"from {entry['begin']}, events have two owners or an unknown one"
        owners[begin:] = listed
    if len(owners) != (sent := of_kind(history, "clean")[0]["listed"]):
        yield f"the deep audit lists {len(owners)} of one host's {sent} events"


def final_never_changes(history: list[Entry]) -> Found:
    """Over time and between stitchers: windows, their requests, and verdicts."""
    first: dict[Any, tuple[Entry, Any]] = {}

    def same(key: Any, entry: Entry, value: Any) -> Found:
        earlier, expected = first.setdefault(key, (entry, value))
        if value != expected:
            yield f"{key} differs between {at(earlier)} and {at(entry)}"

    for entry, row in _final_rows(history):
        yield from same(("window", row["start_ns"]), entry, row)
        yield from same(("count", row["start_ns"]), entry, row["requests"])
    for entry in of_kind(history, "requests"):
        final = [row for row in entry["answer"] if row["final"]]
        for row in final:
            yield from same(("request", row["id"]), entry, row)
        if final and len(final) == len(entry["answer"]) and entry["ranges"] and not entry["note"]:
            yield from same(("count", entry["ranges"][0][0]), entry, len(final))
            yield from same(("ids", entry["ranges"][0][0]), entry, [row["id"] for row in final])
    for last in last_of(history, "requests")[:1]:
        known = {("request", row["id"]) for row in last["answer"]}
        for key, (entry, _) in first.items():
            if key[0] == "request" and key not in known and not last["note"]:
                yield f"{key} is final in {at(entry)}, and missing at the end"
    for entry in of_kind(history, "why"):
        verdict = entry["answer"]
        if verdict["final"] and "expired" not in (verdict["note"] or ""):
            yield from same(("why", entry["ranges"][0][0]), entry, verdict)


def final_stays_final(history: list[Entry]) -> Found:
    """Of each stitcher by itself, across its restarts and disks."""
    for node in sorted({entry["node"] for entry in of_kind(history, "windows")}):
        yield from (text for _, text in _behind([e for e in history if e.get("node") == node]))


def final_everywhere_at_once(history: list[Entry]) -> Found:
    """Unless the stitcher that is asked reaches neither all members nor etcd."""
    yield from (text for entry, text in _behind(history) if not _isolated(history, entry))


def _isolated(history: list[Entry], answer: Entry) -> bool:
    lacks_peer = lacks_etcd = False
    for fault, mended in zip(of_kind(history, "fault"), of_kind(history, "mended")):
        if fault["time"] > answer["time"] or mended["time"] + RECONNECT < answer["asked"]:
            continue
        for kind, victim in zip(fault["faults"], cycle(fault["nodes"])):
            lacks_peer |= "etcd" not in kind and kind not in ("no_acks", "late_host")
            lacks_etcd |= kind in ("etcd_kill", "etcd_pause", "etcd_recover", "kill_all")
            lacks_etcd |= kind in ("cut_off", "no_etcd") and victim == answer["node"]
    return lacks_peer and lacks_etcd


def _behind(history: list[Entry]) -> Iterator[tuple[Entry, str]]:
    """Answers that lack a final window, although they were asked for after it was seen."""
    seen: dict[int, tuple[Entry, Entry]] = {}
    for entry, row in _final_rows(history):
        seen.setdefault(row["start_ns"], (entry, row))
    for entry in of_kind(history, "windows") + of_kind(history, "requests"):
        if not entry["ranges"]:
            continue
        of_windows = entry["kind"] == "windows"
        begin, end = entry["ranges"][0]
        states = {row.get("start_ns", begin): row["final"] for row in entry["answer"]}
        for start in range(begin, end, WINDOW):
            earlier, row = seen.get(start, (entry, {}))
            if earlier["time"] >= entry["asked"] or states.get(start):
                continue
            if start in states or not entry["note"] and (of_windows or row["requests"]):
                state = "provisional" if start in states else "absent"
                age = (entry["asked"] - earlier["time"]) / SECOND
                yield entry, f"{start} is {state} in {at(entry)}, {age:.3f} s after {at(earlier)}"


def final_waits_for_hosts(history: list[Entry]) -> Found:
    """By when the senders can have sent, whatever the cluster says of their progress."""
    paces, freezes = of_kind(history, "pace"), of_kind(history, "frozen")
    seals = [(entry, row["start_ns"] + WINDOW) for entry, row in _final_rows(history)]
    seals += [(e, e["answer"]["final_before_ns"] or 0) for e in of_kind(history, "status")]
    start = min(entry["start_ns"] for entry in of_kind(history, "made") or [{"start_ns": 0}])
    for entry, end in seals:
        for pace in paces:
            passed = min(end, pace["until"]) + pace["delay"] - CLOCK_SLACK
            if end > start and entry["time"] < passed:
                yield f"{at(entry)} has {end} final before the last host sent it"
        for frozen in freezes:
            lag = min(0, paces[0]["delay"]) if frozen["who"] == "sender" else 0
            if entry["time"] < frozen["time"] and end + lag > frozen["since"] + CLOCK_SLACK:
                yield f"{at(entry)} has {end} final while {frozen['who']} is frozen"


def blame_adds_up(history: list[Entry]) -> Found:
    for entry in of_kind(history, "requests"):
        for row in entry["answer"]:
            if not row["latency"] == row["tiers"] == row["blame"] or row["least"] < 0:
                yield f"{at(entry)} has {row}"


def loss_is_counted(history: list[Entry]) -> Found:
    collectors = of_kind(history, "collector")
    lost = sum(entry["lost"] for entry in collectors)
    for entry in last_of(history, "audit") + last_of(history, "status"):
        if sum(entry["answer"]["lost"].values()) != lost:
            yield f"collectors lost {lost} events, and {at(entry)} says {entry['answer']['lost']}"
    for entry in last_of(history, "windows"):
        if sum(row["lost"] for row in entry["answer"]) != lost:
            yield f"collectors lost {lost} events, which {at(entry)} does not hold"
    for entry in of_kind(history, "refusal"):
        if "expired" in entry["error"] and not history[0]["expires"]:
            yield f"{at(entry)} says {entry['error']}"


def equals_a_clean_run(history: list[Entry]) -> Found:
    """Real collectors leave no recording, so with them only the fleet's requests are compared."""
    real = {entry["host"] for entry in of_kind(history, "collector")}
    for clean in of_kind(history, "clean"):
        expected = Counter(row["hash"] for row in clean["requests"])
        for entry in of_kind(history, "requests"):
            got = Counter(
                r["hash"] for r in entry["answer"] if r["final"] and r["host"] not in real
            )
            whole = entry["last"] and not (history[0]["expires"] and entry["note"])
            if any(count > expected[key] for key, count in got.items()):
                yield f"{at(entry)} has {(got - expected).total()} that --input has not"
            elif whole and got != expected:
                yield f"{at(entry)} lacks {(expected - got).total()} of --input's"
        if real:
            continue
        windows = {row["start_ns"]: row for row in clean["windows"]}
        for entry, row in _final_rows(history):
            if row != windows.get(row["start_ns"]):
                yield f"{at(entry)} has {row}, and --input {windows.get(row['start_ns'])}"
        for entry in last_of(history, "audit"):
            if entry["answer"] != clean["audit"]:
                yield f"{at(entry)} is {entry['answer']}, and --input's {clean['audit']}"


CHECKS: list[Callable[[list[Entry]], Found]] = [
    recovers,
    counts_once,
    accounts_for_events,
    deep_audit_agrees,
    final_never_changes,
    final_stays_final,
    final_everywhere_at_once,
    final_waits_for_hosts,
    blame_adds_up,
    loss_is_counted,
    equals_a_clean_run,
    short_cuts_agree,
]


def violations(history: list[Entry]) -> dict[str, list[str]]:
    return {check.__name__: found for check in CHECKS if (found := list(check(history)))}
