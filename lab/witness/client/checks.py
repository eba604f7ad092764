"""Checks on the history of a mere client, which does not know what faults there were."""

from collections import Counter

from lab.witness import checks
from lab.witness.checks import CLOCK_SLACK, Check, Found
from lab.witness.churn import LAST_BATCH
from lab.witness.client import timing
from lab.witness.client.load import SMALL_RATE
from lab.witness.history import SECOND, WINDOW, Entry, at, last_of, of_kind, window_of

FRESH = 3  # Seconds.
TAIL_EVENTS = SMALL_RATE  # A second of a small host.
FINAL_SLACK = 5  # Seconds past the silence limit.


def _total(history: list[Entry], key: str) -> int:
    return sum(entry["report"].get(key, 0) for entry in of_kind(history, "fleet"))


def _limit(history: list[Entry]) -> int:
    return int(of_kind(history, "status")[0]["answer"]["silence_limit_ns"])


def _finals(history: list[Entry], question: str = "windows") -> dict[int, Entry]:
    rows = (row for entry in of_kind(history, question) for row in entry["answer"])
    return {row["start_ns"]: row for row in rows if row["final"]}


def _requests(history: list[Entry], question: str) -> int:
    """All final ones, or with "entered" those that began at a gateway, as all true ones do."""
    return sum(row["requests"] for row in _finals(history, question).values())


def _report(history: list[Entry], fleet: str) -> Entry:
    return next((e["report"] for e in of_kind(history, "fleet") if e["name"] == fleet), {})


def counts_once(history: list[Entry]) -> Found:
    for entry in of_kind(history, "fleet"):
        report = entry["report"]
        if entry["code"] or report["acknowledged"] != report["events"] - report["unsent"]:
            yield f"a sender says {entry}"
    sent = _total(history, "acknowledged")
    for entry in of_kind(history, "audit") + of_kind(history, "status"):
        count = entry["answer"]["acknowledged"]
        if count > sent or entry["last"] and count != sent:
            yield f"{at(entry)} counts {count} of {sent} events"
        if entry["answer"].get("results_lost"):
            yield f"{at(entry)} reports lost results"


def accounts_for_events(history: list[Entry]) -> Found:
    yield from checks.audits_balance(history)
    held = sum(row["events"] for row in _finals(history).values())
    held += sum(one["answer"]["in_supplements"]["arrived"] for one in last_of(history, "audit")[:1])
    if held != (sent := _total(history, "acknowledged")):
        yield f"the final windows and supplements hold {held} of {sent} events"
    for entry in last_of(history, "audit"):
        if entry["answer"] != (first := last_of(history, "audit")[0])["answer"]:
            yield f"{at(entry)} differs from {at(first)}"


def final_waits_for_hosts(history: list[Entry]) -> Found:
    """For all of them, for those that are cut off, and for each dead one until the limit."""
    waits = [(entry["since"], entry["until"]) for entry in of_kind(history, "outage")]
    for entry in of_kind(history, "death"):
        waits.append((entry["died"], entry["died"] + _limit(history) - LAST_BATCH * SECOND))
    for entry, end in checks.seals(history):
        if history[0]["start"] < end and entry["time"] + CLOCK_SLACK < min(end, history[0]["end"]):
            yield f"{at(entry)} has {end} final before it was sent"
        for since, until in waits:
            if end > since + CLOCK_SLACK and entry["time"] < until:
                yield f"{at(entry)} has {end} final, though a host is away since {since}"


def equals_a_clean_run(history: list[Entry]) -> Found:
    """The known fleet's final requests are those of --input, and its provisional ones have ids."""
    clean = [row for entry in of_kind(history, "clean") for row in entry["requests"]]
    hashes = {row["id"]: row["hash"] for row in clean}
    counts = Counter(map(window_of, clean))
    compared: set[str] = set()
    for entry in of_kind(history, "known"):
        rows = entry["answer"]
        ids = {row["id"] for row in rows}
        if len(ids) < len(rows) or not ids <= hashes.keys():
            yield f"{at(entry)} has a request twice, or {sorted(ids - hashes.keys())[:3]} unmade"
        final = {row["id"]: row for row in rows if row["final"]}
        if wrong := [key for key, row in final.items() if hashes.get(key) != row["hash"]]:
            yield f"{at(entry)} has {len(wrong)} that differ from --input's, such as {wrong[0]}"
        compared |= final.keys()
        for window, count in Counter(map(window_of, final.values())).items():
            if count != counts[window] and not entry["note"]:
                yield f"{at(entry)} has {count} final requests at {window}, of {counts[window]}"
    expired = {  # Graphs that a small disk had no more room for when they were read.
        window
        for entry in of_kind(history, "known")
        for begin, end in entry["ranges"]
        for window in range(begin, end, WINDOW)
        if entry["note"]
    }
    unseen = [row for row in clean if row["id"] not in compared]
    excused = expired if len(unseen) * 2 < len(clean) else set()
    if missing := [row["id"] for row in unseen if window_of(row) not in excused]:
        yield f"{len(missing)} of {len(hashes)} requests were never final, such as {min(missing)}"


def blame_adds_up(history: list[Entry]) -> Found:
    yield from checks.blame_adds_up(history, ("known", "slowest"))
    for entry in of_kind(history, "show"):
        if entry["answer"]["path"] != entry["answer"]["latency"]:
            yield f"{at(entry)} has {entry['answer']}"


def invents_no_request(history: list[Entry]) -> Found:
    """Of the whole load, by counts. No window ever has more than it ends with."""
    entered, made = _requests(history, "entered"), _total(history, "requests")
    further = _requests(history, "windows") - entered
    if entered > made or further > _report(history, "mortal").get("hops", 0):
        yield f"{made} were made; {entered} final ones begin at a gateway and {further} behind it"
    finals = _finals(history)
    for entry in of_kind(history, "windows"):
        for row in entry["answer"]:
            if row["requests"] > (count := finals.get(row["start_ns"], {}).get("requests", 0)):
                yield f"{at(entry)} has {row}, and the final window {count} requests"


def dead_hosts_invent_no_request(history: list[Entry]) -> Found:
    if further := _requests(history, "windows") - _requests(history, "entered"):
        yield f"{further} final requests begin behind the gateways"


def healthy_hosts_lose_nothing(history: list[Entry]) -> Found:
    """No event is lost, shed or late, no request is missing, and only the dead are given up."""
    # A host that has not yet opened its stream is not waited for.
    visits = (e["report"] for e in of_kind(history, "fleet") if e["name"].startswith("visit"))
    tardy = [report for report in visits if report.get("most_behind_ns", 0) > WINDOW]
    for entry in last_of(history, "audit")[:1]:
        lost, unmatched = entry["answer"]["lost"], entry["answer"]["unmatched"]
        # What a dead host's slicer still holds is in its supplement, and is counted apart.
        held = entry["answer"].get("late_for_now", 0)
        late = unmatched["late"] - held > sum(report["events"] for report in tardy)
        late |= held > len(of_kind(history, "death")) * TAIL_EVENTS
        may_be_late = ("mortal", "visit") if tardy else "mortal"
        late |= not all(
            row["host"].startswith(may_be_late) for row in entry["answer"]["supplements"]
        )
        if late or any(lost.values()) or unmatched["over_limit"] or unmatched["malformed"]:
            yield f"{at(entry)} has lost {lost}, and unmatched {unmatched}"
    shown = _requests(history, "entered")
    excused = sum(report.get("requests", 0) for report in (*tardy, _report(history, "mortal")))
    if shown < (made := _total(history, "requests") - excused):
        yield f"the final windows have {shown} requests, and healthy fleets made {made}"
    silent = set()
    for entry in of_kind(history, "status"):
        for row in entry["answer"]["hosts"]:
            if row["state"] == "silent" and row["host"].startswith("mortal"):
                silent.add(row["host"])
            elif row["state"] not in ("open", "recovering", "closed"):
                yield f"{at(entry)} has {row['host']} as {row['state']}"
    if len(silent) != (deaths := len(of_kind(history, "death"))):
        yield f"{deaths} hosts died, and {sorted(silent)} were given up"


def memory_is_bounded(history: list[Entry]) -> Found:
    """By the stitchers' own word. Whoever runs them must watch the kernel's."""
    for entry in of_kind(history, "status"):
        for node in entry["answer"]["nodes"]:
            if node["memory_bytes"] - node["overflow_bytes"] > node["memory_limit"]:
                yield f"{at(entry)} has {node}"


def answers_are_fresh(history: list[Entry]) -> Found:
    if (age := timing.answer_age(history)) > FRESH:
        yield f"answers were {age:.1f} s old at p99"


def finals_keep_up(history: list[Entry]) -> Found:
    if (lag := timing.final_lag(history)) > _limit(history) / SECOND + FINAL_SLACK:
        yield f"final results were {lag:.1f} s behind"


def backlog_drains(history: list[Entry]) -> Found:
    for outage in of_kind(history, "outage"):
        seconds = timing.backlog_drained(history, outage)
        if seconds * SECOND > 2 * (outage["until"] - outage["since"]):
            yield f"the backlog took {seconds:.0f} s"


def names_the_cause(history: list[Entry]) -> Found:
    """Each fleet of the bulk has a slow lock. Any of them is right, and so are all together."""
    truths = [entry["truth"] for entry in of_kind(history, "incident")]
    locks = {(truth["host"], truth["lock"], truth["holder"]["thread"]) for truth in truths}
    locks |= {(None, None, holder) for _, _, holder in locks if len(truths) > 1}
    asked = [
        entry
        for entry in of_kind(history, "why")
        for truth in truths[:1]
        if truth["from_ns"] <= entry["ranges"][0][0] and entry["ranges"][0][1] <= truth["to_ns"]
    ]
    if not asked:
        yield "`why` never answered during the incident"
    for entry in asked:
        firsts = (cause for cause in entry["answer"]["causes"][:1] if cause["holder"])
        if not any((c["host"], c["lock"], c["holder"]["thread"]) in locks for c in firsts):
            yield f"{at(entry)} says: {entry['answer']['verdict']}"


CHECKS: list[Check] = [
    checks.recovers,
    counts_once,
    checks.counters_never_fall,
    accounts_for_events,
    checks.final_never_changes,
    checks.final_stays_final,
    final_waits_for_hosts,
    equals_a_clean_run,
    blame_adds_up,
    invents_no_request,
    dead_hosts_invent_no_request,
    healthy_hosts_lose_nothing,
    memory_is_bounded,
    answers_are_fresh,
    finals_keep_up,
    backlog_drains,
    names_the_cause,
]
