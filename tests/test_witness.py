"""The independent checker passes a short real run, and fails each doctored copy of its history."""

import copy
import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness.checks import CHECKS, raw_events_outlast_disks, violations
from lab.witness.history import SECOND, WINDOW, of_kind, read
from lab.witness.upgrade import choose


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    folder = tmp_path_factory.mktemp("witness")
    flags = ["--rounds=replay", "--seconds=12", f"--keep={folder}"]
    run = subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT, timeout=600)
    history = read(folder / "replay/history.jsonl")
    assert run.returncode == bool(violations(history))
    return history


def test_a_cluster_under_faults_keeps_its_promises(history):
    assert of_kind(history, "fault")
    assert len(last(history, "requests")) > 300
    # tests/live/test_slow_rounds.py has that one, in a round long enough to harm two disks.
    others = [check for check in CHECKS if check is not raw_events_outlast_disks]
    assert violations(history, others) == {}


def last(history, question):
    return [entry for entry in of_kind(history, question) if entry["last"]][0]["answer"]


def add(row, key):
    row[key] += 1


def ask_again(history, rows):
    """Appends a later answer about the first window."""
    entry = [entry for entry in of_kind(history, "windows") if entry["last"]][0]
    start, now = entry["answer"][0]["start_ns"], history[-1]["time"] + 10 * SECOND
    again = {"asked": now, "time": now, "last": False, "ranges": [[start, start + 1]]}
    history.append(entry | again | {"answer": rows})


def miss_more_than_were_late(history):
    last(history, "audit")["unmatched"]["late"] = 1
    note(history, "traced", host="real", made=2)


def miss_beside_a_late_one(history, key):
    """One late event excuses no other."""
    last(history, "audit")["unmatched"]["late"] = 1
    if key == "lost":
        note(history, "collector", host="real", events=0, lost=1)
        for question in "audit", "status":
            for entry in of_kind(history, question):
                entry["answer"]["lost"]["ring_full"] = 1
    else:
        last(history, "windows")[0]["events"] -= 1


def miss_one_with_late(history):
    last(history, "audit")["unmatched"]["late"] = 2
    note(history, "traced", host="real", made=1)


def miss_a_successors(history):
    note(history, "ended", host="real", state="replaced", killed=True)
    note(history, "traced", host="real", made=1)


def seal_early(history):
    entry = [entry for entry in of_kind(history, "windows") if entry["last"]][0]
    entry["time"] = of_kind(history, "pace")[0]["time"]


def seal_while_frozen(history):
    since = of_kind(history, "pace")[0]["time"]
    history.append({"kind": "frozen", "who": "sender", "since": since, "time": 2**63})


def one_host(history):
    return [entry for entry in of_kind(history, "deep_audit") if entry["host"]][0]


def listed(history):
    return one_host(history)["runs"]


def fail_deep_audit(history, wipes, error, summary):
    history[:] = [entry for entry in history if entry["kind"] not in ("fault", "mended")]
    history += [{"kind": "fault", "faults": ["wipe"], "time": history[-1]["time"]}] * wipes
    of_kind(history, "deep_audit")[0].update(error=error, summary=summary)


def pass_a_part(history):
    """Beside a range that rightly has no verdict."""
    audits = of_kind(history, "deep_audit")
    history.append(audits[0] | {"summary": audits[0]["clean"] | {"events": 1}})
    fail_deep_audit(history, 2, "batches have expired", {})


def audit_again(history, **changes):
    history.append(one_host(history) | {"runs": []} | changes)


def refuse_after_the_end(history, **changes):
    begin = of_kind(history, "clean")[0]["windows"][-1]["start_ns"] + WINDOW
    audit_again(history, **NO_EVENTS | {"begin": begin, "clean": {}} | changes)


def refuse_in_both(history, crowd):
    """Where the host has events, in a run whose events are not followed one by one."""
    one_host(history).update(NO_EVENTS, clean={})
    if crowd:
        history[0]["crowd"] = True
    else:
        fail_deep_audit(history, 2, "batches have expired", {})


def note(history, kind, **fields):
    history.append({"kind": kind, "time": history[-1]["time"], "node": "node-0", **fields})


def show_host(history, state, cause=None):
    """Adds a status in which a host is in that state, after it was given cause for another."""
    entry = of_kind(history, "status")[-1]
    if cause:
        history.append({"kind": "ended", "time": 0, "host": "gone", "state": cause})
    row = {"host": "gone", "stream": "1", "state": state, "acknowledged": 2, "lost": {}}
    history.append(entry | {"answer": entry["answer"] | {"hosts": [row]}})


def leave_open(history, cause, on_host, late):
    """A deep audit has two open events, and so many are of a host whose stream was ended."""
    note(history, "ended", host="gone", state=cause)
    entry = of_kind(history, "deep_audit")[0]
    entry["summary"]["open"], entry["open_by_host"] = 2, {"gone": on_host}
    last(history, "audit")["unmatched"]["late"] = late


def forget_acknowledged(history):
    show_host(history, "open")
    note(history, "killed_stream", stream="1", events=0)


def seal_without_etcd(history):
    note(history, "frozen", who="etcd-0", since=of_kind(history, "pace")[0]["time"], time=2**63)


def shed(history, reason):
    """A request lacks an event, which is booked for that reason."""
    history[0]["crowd"] = True
    row, audit = last(history, "requests")[0], last(history, "audit")
    row.update(events=row["events"] - 1, hash="0")
    audit["in_graphs"] -= 1
    audit["unmatched"][reason] += 1


def paged(history):
    return of_kind(history, "list")[-1]


def preview(history, question, rows):
    fresh = {"final": False} | ({"stored": False} if question == "windows" else {})
    entry = [entry for entry in of_kind(history, question) if entry["last"]][0]
    history.append(entry | {"last": False, "answer": [row | fresh for row in rows]})


def preview_in_another_window(history):
    row = last(history, "requests")[0]
    preview(history, "requests", [row | {"id": "0" * 8 + row["id"][8:]}])


def die(history, ago):
    """A host dies for good, so many seconds before the last status, which says `silent`."""
    entry = [entry for entry in of_kind(history, "status") if entry["last"]][-1]
    history[:] = [other for other in history if other["kind"] != "status"]
    died = entry["answer"]["final_before_ns"] - 1
    row = {"host": "gone", "stream": "1", "state": "silent", "acknowledged": 0, "lost": {}}
    history.append(
        entry | {"time": died + ago * SECOND, "answer": entry["answer"] | {"hosts": [row]}}
    )
    note(history, "ended", host="gone", state="silent", killed=True, time=died)


def forget_the_dead(history):
    die(history, 20)
    last(history, "status")["hosts"] = []


def upgrade(history, after):
    note(history, "before_upgrade", results={"requests": [{"id": "1", "events": 2}]})
    note(history, "after_upgrade", results={"requests": after})


def refuse_old_rules(history, stopped, host=None, **changes):
    """The old release `stopped` so many seconds into a range, whose pieces are all refused."""
    whole = next(entry for entry in of_kind(history, "deep_audit") if entry["host"] == host)
    history.remove(whole)
    refusal = {"error": "an earlier release sliced that range", "summary": {}, "runs": []}
    for begin in range(whole["begin"], whole["end"], 2 * SECOND):
        history.append(whole | refusal | {"begin": begin, "end": begin + 2 * SECOND} | changes)
    if stopped is not None:
        note(history, "stopped", late=0, time=whole["begin"] + stopped * SECOND)


def derive_twice(history, expires, remark):
    history[0]["expires"] = expires
    for answer in 1, 2:
        note(history, "stacks", answer=answer, ranges=[], parameters={}, note=remark)


def judge_host(history, kind, **changes):
    verdict = {"final": True, "range": {"requests": 9}, "baseline": None, "causes": []}
    note(history, "host_why", answer=verdict, ranges=[], parameters={})
    note(history, kind, answer=verdict | changes, ranges=[], parameters={}, question="[[], {}]")


def thin(history):
    """Returns the answers of --input."""
    history[0]["thins"] = True
    of_kind(history, "slowest")[0]["note"] = "only examples remain"
    return of_kind(history, "clean")[0]


def make_late(history):
    note(history, "stopped", late=0, time=0)
    add(last(history, "audit")["unmatched"], "late")


def freeze(history, seconds, **changes):
    """Gateway-1 is frozen, and so many seconds later there is an answer about the next window."""
    history[:] = [one for one in history if one["kind"] != "windows" or one["last"]]
    history[0]["previews"] = True
    row = last(history, "windows")[4]
    since = row["start_ns"] - SECOND + min(0, of_kind(history, "pace")[0]["delay"])
    for entry in of_kind(history, "windows"):
        entry["time"] = 2**63
    ask_again(history, [row | {"final": False} | changes])
    history[-1]["time"] = since + seconds * SECOND
    note(history, "frozen", who="sender-gateway-1", since=since, time=since + 200 * SECOND)


def preview_fewer(history, lacks):
    history[0]["previews"] = True
    history[:] = [one for one in history if one["kind"] != "windows" or one["last"]]
    row = last(history, "windows")[4]
    preview(history, "windows", [row | {"requests": row["requests"] - 1, "waiting_for": lacks}])


def export(history, ids):
    history[0]["exports"] = True
    note(history, "export", ids=ids([row["id"] for row in last(history, "every")]))


def count(history, more):
    total = sum(row["requests"] for row in last(history, "windows"))
    note(history, "counted", answer=total + more, stored_before_ns=2**63, last=False)


def split(history, **changes):
    """The first request is in a window that was stored without a host."""
    note(history, "passed", who="sender-ledger-1", since=0, exported=True)
    for row in last(history, "windows"):
        row["sealed_without"] = ["ledger-1"]
    of_kind(history, "clean")[0]["requests"][0]["external"] = 0
    last(history, "requests")[0].update({"external": 0} | changes)


def stay_without_a_frozen_host(history):
    note(history, "frozen", who="sender-ledger-1", since=0)
    last(history, "windows")[0]["sealed_without"] = ["ledger-1"]


def list_stored(history):
    row = last(history, "requests")[0]
    note(history, "stored", answer=[row | {"hash": "0"}], ranges=[])


NO_EVENTS = {"error": "no raw events of that host are kept", "summary": {}, "runs": []}
DOCTORS = [
    ("recovers", lambda h: h.append({"kind": "exit", "who": "node-0", "code": -6, "said": ""})),
    ("counts_once", lambda h: add(last(h, "status"), "acknowledged")),
    ("counts_once", lambda h: add(of_kind(h, "made")[0], "events")),
    ("accounts_for_events", lambda h: add(last(h, "audit"), "in_graphs")),
    ("accounts_for_events", lambda h: last(h, "requests").pop()),
    ("accounts_for_events", lambda h: last(h, "internal").append(last(h, "requests")[0])),
    ("deep_audit_agrees", lambda h: listed(h).pop(5)),
    ("deep_audit_agrees", lambda h: listed(h).append(listed(h)[5])),
    ("final_never_changes", lambda h: last(h, "windows")[0].update(digest="0")),
    ("final_never_changes", lambda h: last(h, "requests")[0].update(hash="0")),
    ("final_stays_final", lambda h: ask_again(h, [last(h, "windows")[0] | {"final": False}])),
    ("final_stays_final", lambda h: ask_again(h, [])),
    ("final_never_changes", lambda h: last(h, "requests").pop()),
    ("final_everywhere_at_once", lambda h: ask_again(h, [])),
    ("deep_audit_agrees", lambda h: fail_deep_audit(h, 1, "batches have expired", {})),
    ("deep_audit_agrees", lambda h: fail_deep_audit(h, 2, "", {"passed": False})),
    ("raw_events_outlast_disks", lambda h: fail_deep_audit(h, 2, "batches have expired", {})),
    ("deep_audit_agrees", pass_a_part),
    ("deep_audit_agrees", lambda h: audit_again(h, **NO_EVENTS)),
    ("deep_audit_agrees", lambda h: audit_again(h, clean={})),
    ("deep_audit_agrees", lambda h: one_host(h).update(NO_EVENTS, clean={})),
    ("deep_audit_agrees", lambda h: refuse_in_both(h, crowd=True)),
    ("deep_audit_agrees", lambda h: refuse_in_both(h, crowd=False)),
    ("deep_audit_agrees", lambda h: refuse_after_the_end(h, clean={"events": 1})),
    ("deep_audit_agrees", lambda h: refuse_after_the_end(h, summary={"passed": False})),
    ("deep_audit_agrees", lambda h: refuse_old_rules(h, None)),
    ("deep_audit_agrees", lambda h: refuse_old_rules(h, 4)),
    ("deep_audit_agrees", lambda h: refuse_old_rules(h, 30, host="gateway-1")),
    ("deep_audit_agrees", lambda h: refuse_old_rules(h, 30, summary={"passed": False})),
    ("deep_audit_agrees", lambda h: refuse_old_rules(h, 30, end=2**63)),
    ("final_waits_for_hosts", seal_early),
    ("final_waits_for_hosts", seal_while_frozen),
    ("blame_adds_up", lambda h: add(last(h, "requests")[0], "tiers")),
    ("blame_adds_up", lambda h: add(last(h, "requests")[0], "blame")),
    (
        "loss_is_counted",
        lambda h: h.append({"kind": "collector", "host": "", "events": 0, "lost": 1}),
    ),
    ("equals_a_clean_run", lambda h: of_kind(h, "clean")[0]["requests"].pop()),
    ("equals_a_clean_run", lambda h: add(of_kind(h, "clean")[0]["windows"][0], "events")),
    ("short_cuts_agree", lambda h: add(last(h, "heatmap")["columns"][0], "requests")),
    ("short_cuts_agree", lambda h: last(h, "heatmap")["columns"].pop()),
    ("short_cuts_agree", lambda h: last(h, "slowest").pop(0)),
    ("short_cuts_agree", lambda h: add(last(h, "show"), "events")),
    ("short_cuts_agree", lambda h: add(last(h, "show"), "path")),
    ("short_cuts_agree", lambda h: add(last(h, "blame"), "ns")),
    ("host_verdicts_stay", lambda h: judge_host(h, "host_why", causes=[{}])),
    ("host_verdicts_stay", lambda h: judge_host(h, "clean_host_why", range={"requests": 8})),
    ("derived_answers_stay", lambda h: last(h, "show").update(hash="0")),
    ("derived_answers_stay", lambda h: derive_twice(h, expires=False, remark="some expired")),
    ("derived_answers_stay", lambda h: derive_twice(h, expires=True, remark=None)),
    ("thinning_keeps_counts", lambda h: h[0].update(thins=True)),
    ("thinning_keeps_counts", lambda h: add(thin(h)["windows"][0], "p99_ns")),
    ("thinning_keeps_counts", lambda h: thin(h)["incidents"].append(["rose"])),
    ("counters_never_fall", lambda h: note(h, "metrics", answer={"events_acknowledged_total": 1})),
    ("goes_on", lambda h: note(h, "progress", fault="uncallable", shown=False)),
    ("memory_is_bounded", lambda h: note(h, "memory", peak=h[0]["memory"] + 1)),
    ("streams_end_for_cause", lambda h: show_host(h, "silent")),
    ("streams_end_for_cause", lambda h: show_host(h, "copies_lost", cause="retired")),
    ("streams_end_for_cause", lambda h: show_host(h, "retiring", cause="unclean_end")),
    ("streams_end_for_cause", lambda h: show_host(h, "retiring", cause="silent")),
    ("deep_audit_agrees", lambda h: leave_open(h, "retired", on_host=1, late=2)),
    ("deep_audit_agrees", lambda h: leave_open(h, "retired", on_host=2, late=1)),
    ("deep_audit_agrees", lambda h: leave_open(h, "unclean_end", on_host=2, late=2)),
    ("traced_requests_count_once", lambda h: note(h, "traced", host="gateway-1", made=1)),
    ("traced_requests_count_once", lambda h: note(h, "traced", host="real", made=1)),
    ("traced_requests_count_once", miss_more_than_were_late),
    ("traced_requests_count_once", miss_a_successors),
    ("counts_once", forget_acknowledged),
    ("loss_is_counted", lambda h: note(h, "ended", host="gone", state="unclean_end")),
    ("final_waits_for_hosts", seal_without_etcd),
    ("final_never_changes", lambda h: add(last(h, "why")["range"], "requests")),
    ("equals_a_clean_run", lambda h: add(of_kind(h, "clean")[0]["why"]["range"], "to_ns")),
    ("equals_a_clean_run", lambda h: shed(h, "unclaimed")),
    ("equals_a_clean_run", lambda h: shed(h, "over_limit")),
    ("equals_a_clean_run", lambda h: last(h, "requests")[0].update(hash="0")),
    ("lists_agree", lambda h: add(paged(h)["answer"], "lines")),
    ("lists_agree", lambda h: paged(h)["answer"].update(digest="0")),
    ("lists_agree", lambda h: paged(h)["answer"].update(error="a bad bookmark")),
    (
        "previews_invent_nothing",
        lambda h: preview(h, "requests", [last(h, "requests")[0] | {"id": "0"}]),
    ),
    ("previews_invent_nothing", lambda h: preview(h, "requests", last(h, "requests")[:1] * 2)),
    (
        "previews_fit_their_windows",
        lambda h: preview(h, "windows", [last(h, "windows")[0] | {"requests": 10**6}]),
    ),
    ("dead_hosts_are_timed_apart", lambda h: note(h, "given_up", host="gone", died=0)),
    ("dead_hosts_are_timed_apart", lambda h: die(h, 10)),
    ("previews_fit_their_windows", preview_in_another_window),
    ("dead_hosts_are_timed_apart", forget_the_dead),
    ("streams_end_for_cause", lambda h: show_host(h, "silent", cause="replaced")),
    ("loss_is_counted", lambda h: note(h, "ended", host="gone", state="replaced")),
    ("doubles_are_refused", lambda h: note(h, "double", host="double", code=0)),
    ("doubles_are_refused", lambda h: note(h, "double", host="gateway-1", code=1)),
    ("old_results_stay", lambda h: upgrade(h, [])),
    ("old_results_stay", lambda h: upgrade(h, [{"id": "1"}])),
    ("old_results_stay", lambda h: upgrade(h, [{"id": "1", "events": 3}])),
    ("upgrade_makes_nothing_late", make_late),
    ("stored_never_changes", lambda h: freeze(h, 100, digest="0")),
    ("stored_never_changes", lambda h: last(h, "windows")[0].update(stored=False)),
    ("stored_never_changes", list_stored),
    ("returned_hosts_are_joined", stay_without_a_frozen_host),
    ("split_requests_are_marked", lambda h: split(h, id=last(h, "requests")[0]["id"] + "0")),
    ("split_requests_are_marked", lambda h: split(h, shape="0", marked=False)),
    ("split_requests_are_marked", lambda h: split(h, external=1)),
    ("accounts_for_events", lambda h: miss_beside_a_late_one(h, "events")),
    ("loss_is_counted", lambda h: miss_beside_a_late_one(h, "lost")),
    ("traced_requests_count_once", miss_one_with_late),
    ("only_silence_passes", lambda h: add(last(h, "audit")["in_supplements"], "arrived")),
    ("stored_waits_for_hosts", lambda h: freeze(h, 80, sealed_without=["gateway-1"])),
    ("stored_waits_for_hosts", lambda h: freeze(h, 100)),
    ("only_silence_passes", lambda h: last(h, "windows")[4].update(sealed_without=["gateway-1"])),
    ("previews_name_what_they_lack", lambda h: freeze(h, 5, stored=False)),
    ("previews_count_exactly", lambda h: preview_fewer(h, ["ledger-1"])),
    ("counters_follow_stored", lambda h: count(h, 1)),
    ("exports_follow_stored", lambda h: export(h, lambda ids: ids[1:])),
    ("exports_follow_stored", lambda h: export(h, lambda ids: [*ids, "0"])),
    ("exports_follow_stored", lambda h: note(h, "passed", who="a", since=0, exported=False)),
    ("supplements_make_whole", lambda h: last(h, "with_late").pop()),
    ("supplements_make_whole", lambda h: last(h, "with_late").append(last(h, "with_late")[0])),
    ("supplements_make_whole", lambda h: last(h, "with_late")[0].update(shape="0")),
]


@pytest.mark.parametrize("check, doctor", DOCTORS)
def test_a_doctored_history_fails(history, check, doctor):
    doctored = copy.deepcopy(history)
    doctor(doctored)
    assert check in violations(doctored)


@pytest.mark.parametrize(
    "check, doctor",
    [
        ("deep_audit_agrees", lambda h: leave_open(h, "silent", on_host=2, late=2)),
        ("deep_audit_agrees", refuse_after_the_end),
        ("derived_answers_stay", lambda h: derive_twice(h, expires=True, remark="some expired")),
        ("thinning_keeps_counts", thin),
        ("deep_audit_agrees", lambda h: refuse_old_rules(h, 30)),
        ("streams_end_for_cause", lambda h: show_host(h, "retiring", cause="retired")),
        ("previews_invent_nothing", lambda h: preview(h, "requests", last(h, "requests")[:9])),
        ("dead_hosts_are_timed_apart", lambda h: die(h, 20)),
        ("stored_never_changes", lambda h: freeze(h, 100, waiting_for=["gateway-1"])),
        ("stored_waits_for_hosts", lambda h: freeze(h, 100, sealed_without=["gateway-1"])),
        ("previews_count_exactly", lambda h: preview_fewer(h, ["gateway-1", "gateway-2"])),
        ("counters_follow_stored", lambda h: count(h, 0)),
        ("split_requests_are_marked", lambda h: split(h, shape="0", marked=True)),
        ("exports_follow_stored", lambda h: export(h, lambda ids: ids * 2)),
        ("old_results_stay", lambda h: upgrade(h, [{"id": "1", "events": 2, "endpoint": "/"}])),
    ],
)
def test_what_the_manual_allows_passes(history, check, doctor):
    doctored = copy.deepcopy(history)
    doctor(doctored)
    assert check not in violations(doctored)


def request_at(second, release, evidence="proven", doubts=(), kind="wait", events=9):
    hop = {"host": "a", "client": "b", "start_mono_ns": second, "evidence": evidence}
    return {
        "id": f"{second * SECOND // WINDOW:08x}{release}",
        "events": events,
        "complete": not doubts,
        "doubts": list(doubts),
        "hops": [hop | {"doubts": list(doubts)}],
        "blame": [{"kind": kind, "ns": 5}],
    }


@pytest.mark.parametrize(
    "second, release, changes, allowed",
    [
        (9, "new", {}, False),
        (9, "old", {"evidence": "inferred"}, False),
        (10, "new", {}, False),  # The next is still the old release's.
        (11, "new", {}, True),
        (13, "old", {}, False),
        (13, "new", {"evidence": "inferred", "doubts": ["carried"], "kind": "lock"}, True),
        (13, "new", {"doubts": ["gap"]}, False),
        (13, "new", {"kind": "cpu"}, False),
        (13, "new", {"events": 8}, False),
        (17, "new", {"evidence": "inferred"}, False),
        (17, "new", {"doubts": ["carried"]}, False),
    ],
)
def test_each_side_of_an_upgrade_is_held_to_its_release(second, release, changes, allowed):
    seconds = 9, 10, 11, 13, 17
    old, new = ([request_at(one, name) for one in seconds] for name in ("old", "new"))
    listed = old[:3] + new[3:]
    listed[seconds.index(second)] = request_at(second, release, **changes)
    due = choose({"sealed": 10 * SECOND, "time": 12 * SECOND}, listed, old, new)
    assert (due == listed) == allowed


def test_every_check_is_shown_to_fail():
    assert {check for check, _ in DOCTORS} == {check.__name__ for check in CHECKS}
