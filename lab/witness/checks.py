"""Each check reads a history and yields what breaks its promise. None talks to a cluster."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import cycle, pairwise
from typing import Any

from lab.witness.churn import dead_hosts_are_timed_apart, doubles_are_refused
from lab.witness.derived import derived_answers_stay, thinning_keeps_counts
from lab.witness.history import (
    DISK_FAULTS,
    OTHER_ORIGINS,
    SECOND,
    WINDOW,
    Entry,
    at,
    last_of,
    of_kind,
    real_hosts,
    window_of,
)
from lab.witness.host_verdicts import host_verdicts_stay
from lab.witness.previews import previews_fit_their_windows, previews_invent_nothing
from lab.witness.stored import (
    counters_follow_stored,
    exports_follow_stored,
    only_silence_passes,
    previews_count_exactly,
    previews_name_what_they_lack,
    returned_hosts_are_joined,
    split_requests_are_marked,
    split_windows,
    stored_never_changes,
    stored_waits_for_hosts,
    supplements_make_whole,
)
from lab.witness.upgrade import old_results_stay, rightly_refused, upgrade_makes_nothing_late
from lab.witness.views import lists_agree, short_cuts_agree

Found = Iterator[str]
Check = Callable[[list[Entry]], Found]
SHOWN = 4  # Violations of each check.
CLOCK_SLACK = SECOND // 50  # The simulated hosts' clocks are 5 ms apart.
RECONNECT = 3 * SECOND  # After a fault, for connections and for an etcd election.
RUN_UP = 10 * SECOND  # A deep audit starts from a checkpoint before its range.
# Faults that keep no stitcher from another, beside those of etcd.
BETWEEN_OTHERS = (
    "no_acks",
    "late_host",
    "late_tier",
    "wrong_clock",
    "hoard",
    "kill_replay",
    "retire",
    "silence",
    "kill_collector",
    "kill_any",
    "replace",
    "double",
    "deaths",
    "absence",
    "return",
    "retire_absent",
    "kill_exporter",
)


def final_rows(history: list[Entry]) -> Iterator[tuple[Entry, Entry]]:
    for entry in of_kind(history, "windows"):
        yield from ((entry, row) for row in entry["answer"] if row["final"])


def seals(history: list[Entry]) -> list[tuple[Entry, int]]:
    """Each answer that calls a time final, with that time."""
    ends = [(entry, row["start_ns"] + WINDOW) for entry, row in final_rows(history)]
    return ends + [(e, e["answer"]["final_before_ns"] or 0) for e in of_kind(history, "status")]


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


def goes_on(history: list[Entry]) -> Found:
    for entry in of_kind(history, "progress"):
        if not entry["shown"]:
            yield f"during {entry['fault']}, {at(entry)} still lacks a new window"


def memory_is_bounded(history: list[Entry]) -> Found:
    if not any(entry["peak"] for entry in of_kind(history, "memory")):
        yield "no stitcher's memory was measured"
    for entry in of_kind(history, "memory"):
        if entry["peak"] > history[0]["memory"]:
            yield f"{at(entry)} has peaked at {entry['peak'] >> 20} MB"


def counts_once(history: list[Entry]) -> Found:
    made = sum(entry["events"] for entry in of_kind(history, "made"))
    for entry in of_kind(history, "sender"):
        if entry["code"] != 0 or entry["report"]["acknowledged"] != made:
            yield f"of {made} events, the sender says {entry}"
    sent = made + sum(entry["events"] for entry in of_kind(history, "collector"))
    killed = {entry["stream"]: entry["events"] for entry in of_kind(history, "killed_stream")}
    sent += sum(killed.values())
    ended = bool(of_kind(history, "clean"))
    for entry in of_kind(history, "audit") + of_kind(history, "status"):
        count = entry["answer"]["acknowledged"]
        if ended and (count > sent or entry["last"] and count != sent):
            yield f"{at(entry)} counts {count} of {sent} events"
    for entry in of_kind(history, "status"):
        if entry["answer"]["results_lost"]:
            yield f"{at(entry)} reports lost results"
        for row in entry["answer"]["hosts"]:
            if row["acknowledged"] > killed.get(row["stream"], row["acknowledged"]):
                yield f"{at(entry)} has {row}, whose batches hold {killed[row['stream']]} events"


def traced_requests_count_once(history: list[Entry]) -> Found:
    """By the traced client's own count. Some may be missing only if its events were lost or late.

    With `late`, only if they were lost.

    Where a collector was killed, only its successor's client has told its count.
    """
    lists = [entry for one in ("requests", *OTHER_ORIGINS) for entry in last_of(history, one)[:1]]
    listed = Counter(row["host"] for entry in lists for row in entry["answer"])
    restarted = {entry["host"] for entry in of_kind(history, "ended") if entry.get("killed")}
    lossy = {entry["host"] for entry in of_kind(history, "collector") if entry["lost"]}
    for audit in last_of(history, "audit")[:1]:
        for entry in of_kind(history, "traced"):
            host, made = entry["host"], entry["made"]
            # A request that is missing has lost its read or its write.
            least = 0 if host in lossy else made - audit["answer"]["unmatched"]["late"]
            if listed[host] < least or (listed[host] > made and host not in restarted):
                yield f"{host} made {made} requests, and {listed[host]} are final"
            for whole in last_of(history, "with_late"):
                count = sum(row["host"] == host for row in whole["answer"])
                if (count < made and host not in lossy) or (count > made and host not in restarted):
                    yield f"{host} made {made} requests, and {at(whole)} has {count}"


def counters_never_fall(history: list[Entry]) -> Found:
    """As scraped from any one stitcher, across its restarts and disks."""
    highest: dict[tuple[str, str], float] = {}
    for entry in of_kind(history, "metrics"):
        for name, count in entry["answer"].items():
            before = highest.get((entry["node"], name), 0)
            highest[entry["node"], name] = max(before, count)
            if count < before:
                yield f"{at(entry)} has {name} at {count:.0f}, after {before:.0f}"


def streams_end_for_cause(history: list[Entry]) -> Found:
    ends = of_kind(history, "ended")
    for entry in of_kind(history, "status"):
        causes = {(end["host"], end["state"]) for end in ends if end["time"] < entry["time"]}
        for row in entry["answer"]["hosts"]:
            usual = row["state"] in ("open", "recovering", "closed")
            state = "retired" if row["state"] == "retiring" else row["state"]
            if not usual and (row["host"], state) not in causes:
                yield f"{at(entry)} has {row['host']} as {row['state']}"


def audits_balance(history: list[Entry]) -> Found:
    for entry in of_kind(history, "audit"):
        audit = entry["answer"]
        owned = audit["in_graphs"] + sum(audit["unmatched"].values()) + audit["open"]
        if not audit["balanced"] or audit["open"] < 0 or owned != audit["acknowledged"]:
            yield f"{at(entry)} does not balance: {audit}"


def _in_supplements(history: list[Entry], key: str) -> int:
    """What arrives or is lost in a gap is in the audit, and in no window."""
    return sum(entry["answer"]["in_supplements"][key] for entry in last_of(history, "audit")[:1])


def accounts_for_events(history: list[Entry]) -> Found:
    yield from audits_balance(history)
    if history[0]["expires"]:
        return
    questions = "audit", "windows", "requests", *OTHER_ORIGINS
    for audit, windows, requests, *others in zip(*(last_of(history, one) for one in questions)):
        rows = [row for entry in (requests, *others) for row in entry["answer"]]
        held = sum(row["events"] for row in windows["answer"])
        if held + _in_supplements(history, "arrived") != audit["answer"]["acknowledged"]:
            yield f"{at(windows)} does not hold the acknowledged events"
        if sum(row["events"] for row in rows) != audit["answer"]["in_graphs"]:
            yield f"{at(requests)} does not hold the events that are in graphs"
        if len({row["id"] for row in rows}) != len(rows):
            yield f"{at(requests)} has a request twice"


def _rightly_empty(audit: Entry, history: list[Entry]) -> bool:
    """Real collectors can outlast the recordings by a whole range.

    That `--input` refuses too is no proof: it runs the same code, and may fail for any reason.
    """
    refused = "no raw events of that host" in (audit["error"] or "") and not audit["summary"]
    recorded = of_kind(history, "clean")[0]["windows"]
    return refused and not audit["clean"] and audit["begin"] > recorded[-1]["start_ns"]


def _went_with_two_disks(audit: Entry, history: list[Entry]) -> bool:
    harms = [e["time"] for e in of_kind(history, "fault") if e["faults"][0] in DISK_FAULTS]
    no_verdict = "have expired" in (audit["error"] or "") and "passed" not in audit["summary"]
    return no_verdict and sum(time > audit["sent"] - RUN_UP for time in harms) >= 2


def _went_for_room(audit: Entry, history: list[Entry]) -> bool:
    """A file system that others fill costs the raw events whose results are stored."""
    ends = zip(of_kind(history, "fault"), of_kind(history, "mended"))
    fills = [end["time"] for fault, end in ends if fault["faults"][0].startswith("fill")]
    no_verdict = "have expired" in (audit["error"] or "") and "passed" not in audit["summary"]
    return no_verdict and any(time > audit["sent"] - RUN_UP for time in fills)


def raw_events_outlast_disks(history: list[Entry]) -> Found:
    """Each disk is harmed only once the last is repaired, so every deep audit owes a verdict."""
    for entry in of_kind(history, "deep_audit"):
        if _went_with_two_disks(entry, history):
            yield f"from {entry['begin']}, the deep audit has no verdict: {entry['error'].strip()}"


def deep_audit_agrees(history: list[Entry]) -> Found:
    """It fails in any way that the last check does not report. No part passes alone."""
    audits = [e for e in of_kind(history, "deep_audit") if not _rightly_empty(e, history)]
    refused = [entry for entry in audits if rightly_refused(entry, history)]
    audits = [entry for entry in audits if entry not in refused]
    split = split_windows(history)
    failed = [entry for entry in audits if entry["error"] is not None]
    for entry in failed:
        if not _went_with_two_disks(entry, history) and not _went_for_room(entry, history):
            yield f"the deep audit fails: {entry['error'].strip() or entry['summary']}"
    for entry in audits:
        compared = entry["error"] is None and (entry["host"] or not of_kind(history, "collector"))
        differs = history[0]["crowd"] or any(entry["begin"] <= at < entry["end"] for at in split)
        for key in ("events",) if differs else ("events", "in_graphs", "unmatched"):
            if compared and entry["summary"][key] != entry["clean"].get(key):
                yield f"the deep audit passes {entry['summary']}, and --input {entry['clean']}"
    if failed or not audits or history[0]["crowd"]:  # The crowd's requests outlast a range.
        return
    # A range takes whole batches, so neighbouring ranges overlap a little.
    totals = last_of(history, "audit")[0]["answer"]
    events = sum(entry["summary"]["events"] for entry in audits if not entry["host"])
    for row in last_of(history, "windows")[0]["answer"]:
        if any(entry["begin"] <= row["start_ns"] < entry["end"] for entry in refused):
            events += row["events"]
    if events < totals["acknowledged"]:
        yield f"the deep audit saw {events} of {totals['acknowledged']} events"
    # Late events are settled when they come, which can be long after their range.
    dropped = {e["host"] for e in of_kind(history, "ended") if e["state"] in ("retired", "silent")}
    for entry in audits:
        theirs = sum(entry["open_by_host"].get(host, 0) for host in dropped)
        if (count := entry["summary"]["open"]) > min(theirs, totals["unmatched"]["late"]):
            yield f"from {entry['begin']}, {count} events are open that cannot all be late"
    known = {row["id"] for row in last_of(history, "every")[0]["answer"]} | {None}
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

    for entry, row in final_rows(history):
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
        # A supplement may come at any time.
        note = re.sub(r" ?Give --late to include .*? sent afterwards\.", "", verdict["note"] or "")
        verdict = verdict | {"note": note}
        if not verdict["final"] or "expired" in note.replace("own blame has expired", ""):
            continue
        for period in (verdict[key] for key in ("range", "baseline") if verdict[key]):
            key = (
                period["from_ns"],
                period["to_ns"],
                verdict["entry"],
                verdict["origin"],
                verdict["percentile"],
            )
            yield from same(("figures", *key), entry, period | {"incomplete": None})
            if "expired" not in note:
                yield from same(("period", *key), entry, period)
        if entry["ranges"]:
            yield from same(("rise", str(entry["ranges"])), entry, verdict["rise_ns"])
        if "expired" not in note and (entry["ranges"] or entry["last"]):
            yield from same(("why", str(entry["ranges"])), entry, verdict)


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
            lacks_peer |= "etcd" not in kind and kind not in BETWEEN_OTHERS
            lacks_etcd |= kind in ("etcd_kill", "etcd_pause", "etcd_recover", "kill_all")
            lacks_etcd |= kind in ("etcd_wipe", "etcd_roll_back")
            lacks_etcd |= kind in ("cut_off", "no_etcd") and victim == answer["node"]
    return lacks_peer and lacks_etcd


def _behind(history: list[Entry]) -> Iterator[tuple[Entry, str]]:
    """Answers that lack a final window, although they were asked for after it was seen."""
    seen: dict[int, tuple[Entry, Entry]] = {}
    for entry, row in final_rows(history):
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
    start = min(entry["start_ns"] for entry in of_kind(history, "made") or [{"start_ns": 0}])
    for entry, end in seals(history):
        for pace in paces:
            passed = min(end, pace["until"]) + pace["delay"] - CLOCK_SLACK
            if end > start and entry["time"] < passed:
                yield f"{at(entry)} has {end} final before the last host sent it"
        for frozen in freezes:
            lag = min(0, paces[0]["delay"]) if not frozen["who"].startswith("real") else 0
            if entry["time"] < frozen["time"] and end + lag > frozen["since"] + CLOCK_SLACK:
                yield f"{at(entry)} has {end} final while {frozen['who']} is frozen"


def blame_adds_up(
    history: list[Entry], lists: tuple[str, ...] = ("requests", *OTHER_ORIGINS)
) -> Found:
    for entry in (entry for entry in history if entry["kind"] in lists):
        for row in entry["answer"]:
            if not row["latency"] == row["tiers"] == row["blame"] or row["least"] < 0:
                yield f"{at(entry)} has {row}"


def loss_is_counted(history: list[Entry]) -> Found:
    collectors = of_kind(history, "collector")
    lost = sum(entry["lost"] for entry in collectors)
    ends = of_kind(history, "ended")
    kills = sum(entry["state"] in ("unclean_end", "replaced") for entry in ends)
    for entry in last_of(history, "audit")[:1] if of_kind(history, "killed_stream") else ():
        # Killed collectors' losses are known only to the cluster.
        lost = max(lost, sum(entry["answer"]["lost"].values()) - kills)
    for entry in last_of(history, "audit") + last_of(history, "status"):
        said = entry["answer"]["lost"]
        if sum(said.values()) != lost + kills or said["unclean_end"] != kills:
            yield f"collectors lost {lost} events and died {kills} times; {at(entry)} says {said}"
    for entry in last_of(history, "windows"):
        if sum(row["lost"] for row in entry["answer"]) + _in_supplements(history, "lost") != lost:
            yield f"collectors lost {lost} events, which {at(entry)} does not hold"
    for entry in of_kind(history, "refusal"):
        if "expired" in entry["error"] and not history[0]["expires"]:
            yield f"{at(entry)} says {entry['error']}"


def equals_a_clean_run(history: list[Entry]) -> Found:
    """Real collectors leave no recording, so with them only the fleet's requests are compared.

    Windows that were stored without a host are left to `supplements_make_whole`.
    """
    real, split = real_hosts(history), split_windows(history)
    for clean in of_kind(history, "clean"):
        expected = Counter(row["hash"] for row in clean["requests"] if window_of(row) not in split)
        for entry in of_kind(history, "requests"):
            rows = (row for row in entry["answer"] if row["final"] and window_of(row) not in split)
            got = Counter(row["hash"] for row in rows if row["host"] not in real)
            whole = entry["last"] and not (history[0]["expires"] and entry["note"])
            if any(count > expected[key] for key, count in got.items()):
                yield f"{at(entry)} has {(got - expected).total()} that --input has not"
            elif whole and got != expected:
                yield f"{at(entry)} lacks {(expected - got).total()} of --input's"
        if real:
            continue
        windows = {row["start_ns"]: row for row in clean["windows"]}
        for entry, row in final_rows(history):
            if row != windows.get(row["start_ns"]) and row["start_ns"] not in split:
                yield f"{at(entry)} has {row}, and --input {windows.get(row['start_ns'])}"
        if split:
            continue
        for entry in last_of(history, "audit"):
            unjoined = [part for part in entry["answer"]["supplements"] if part["arrived"]]
            if entry["answer"] | {"supplements": unjoined} != clean["audit"]:
                yield f"{at(entry)} is {entry['answer']}, and --input's {clean['audit']}"
        for entry in last_of(history, "why") if not history[0]["expires"] else ():
            if (gist := _gist(entry["answer"])) != _gist(clean["why"]):
                yield f"{at(entry)} is {gist}, and --input's {_gist(clean['why'])}"


def _gist(verdict: Entry) -> list[Any]:
    """Shares may differ slightly with the number of stitchers."""
    first = [(cause["tier"], cause["kind"]) for cause in verdict["causes"][:1]]
    return [verdict["range"], verdict["baseline"], verdict["entry"], first]


CHECKS: list[Check] = [
    recovers,
    goes_on,
    counts_once,
    traced_requests_count_once,
    counters_never_fall,
    streams_end_for_cause,
    accounts_for_events,
    raw_events_outlast_disks,
    deep_audit_agrees,
    final_never_changes,
    final_stays_final,
    final_everywhere_at_once,
    final_waits_for_hosts,
    blame_adds_up,
    loss_is_counted,
    equals_a_clean_run,
    memory_is_bounded,
    short_cuts_agree,
    lists_agree,
    derived_answers_stay,
    host_verdicts_stay,
    thinning_keeps_counts,
    previews_invent_nothing,
    previews_fit_their_windows,
    previews_count_exactly,
    previews_name_what_they_lack,
    stored_never_changes,
    stored_waits_for_hosts,
    only_silence_passes,
    counters_follow_stored,
    exports_follow_stored,
    supplements_make_whole,
    returned_hosts_are_joined,
    split_requests_are_marked,
    dead_hosts_are_timed_apart,
    doubles_are_refused,
    old_results_stay,
    upgrade_makes_nothing_late,
]


def violations(history: list[Entry], checks: list[Check] = CHECKS) -> dict[str, list[str]]:
    return {check.__name__: found for check in checks if (found := list(check(history)))}


def report(history: list[Entry], checks: list[Check], description: str) -> bool:
    """Prints the verdict, and returns whether the history passes."""
    found = violations(history, checks)
    print(f"{'FAILED' if found else 'passed'} {history[0]['name']}: {description}")
    for check, cases in found.items():
        print(f"  {check}: {len(cases)}", *(case[:400] for case in cases[:SHOWN]), sep="\n    ")
    return not found
