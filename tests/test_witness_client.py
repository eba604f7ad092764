"""The checker that is a mere client passes a short real run, and fails doctored histories."""

import copy
import subprocess
import sys
import time

import pytest

from lab.rig.cluster import Cluster
from lab.rig.programs import ROOT
from lab.witness.checks import violations
from lab.witness.client.checks import CHECKS
from lab.witness.history import SECOND, last_of, of_kind, read

LOAD = "--seconds=24 --fleets=1 --hosts=6 --rate=20000 --cut-from=8 --cut-for=3 --die-every=20"
# These depend on the machine's speed.
NOT_ASSERTED = {"answers_are_fresh", "finals_keep_up", "backlog_drains", "names_the_cause"}


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    folder = tmp_path_factory.mktemp("witness")
    with Cluster(folder / "cluster", flags=["--", "--silence-limit=15s"]) as cluster:
        http = ",".join(node.http for node in cluster.nodes)
        command = [sys.executable, "-m", "lab.witness.client", folder / "run", *LOAD.split()]
        command += ["--visit-every=8", f"--cluster={cluster.address}", f"--http={http}"]
        with subprocess.Popen(command, cwd=ROOT):
            time.sleep(17)
            cluster.nodes[0].kill()
            cluster.nodes[0].start()
    return read(folder / "run/history.jsonl")


def test_a_cluster_with_churn_and_a_crash_keeps_its_promises(history):
    assert len(of_kind(history, "clean")[0]["requests"]) > 3000
    found = violations(history, CHECKS)
    assert {check: found[check] for check in found.keys() - NOT_ASSERTED} == {}


def add(row, key, amount=1):
    row[key] += amount


def last(history, question):
    return last_of(history, question)[0]["answer"]


def finals(history, question):
    return [row for entry in of_kind(history, question) for row in entry["answer"] if row["final"]]


def again(history, question, answer, **changes):
    entry = [entry for entry in of_kind(history, question) if entry["ranges"]][-1]
    history.append(entry | {"answer": answer} | changes)


def unseal(history):
    row, now = finals(history, "windows")[0], history[-1]["time"]
    for node in {entry["node"] for entry in of_kind(history, "windows")}:
        ranges = [[row["start_ns"], row["start_ns"] + 1]]
        again(history, "windows", [row | {"final": False}], node=node, asked=now, ranges=ranges)


def forget(history, kind):
    history[:] = [entry for entry in history if entry["kind"] != kind]


def preview_more(history):
    row = finals(history, "windows")[0]
    again(history, "windows", [row | {"final": False, "requests": row["requests"] + 1}])


def delay(history, question, key, seconds):
    for entry in of_kind(history, question):
        add(entry, key, seconds * SECOND)


def stay_behind(history):
    for entry in of_kind(history, "status"):
        entry["answer"]["hosts"] = [{"host": "bulk0-a", "state": "open", "progress_ns": 1}]


DOCTORS = [
    ("recovers", lambda h: h.append({"kind": "stuck", "what": "the end"})),
    ("counts_once", lambda h: add(last(h, "status"), "acknowledged")),
    ("counts_once", lambda h: add(of_kind(h, "fleet")[0]["report"], "events")),
    ("counters_never_fall", lambda h: h.append(of_kind(h, "metrics")[0])),
    ("accounts_for_events", lambda h: add(last(h, "audit"), "in_graphs")),
    ("accounts_for_events", lambda h: add(finals(h, "windows")[-1], "events")),
    ("final_never_changes", lambda h: again(h, "windows", [finals(h, "windows")[0] | {"lost": 1}])),
    ("final_stays_final", unseal),
    ("final_waits_for_hosts", lambda h: add(of_kind(h, "outage")[0], "until", 60 * SECOND)),
    ("final_waits_for_hosts", lambda h: add(of_kind(h, "death")[0], "died", -19 * SECOND)),
    ("equals_a_clean_run", lambda h: finals(h, "known")[0].update(hash="0")),
    ("equals_a_clean_run", lambda h: of_kind(h, "clean")[0]["requests"].pop()),
    ("equals_a_clean_run", lambda h: forget(h, "known")),
    ("blame_adds_up", lambda h: add(finals(h, "known")[0], "tiers")),
    ("invents_no_request", preview_more),
    ("invents_no_request", lambda h: add(finals(h, "entered")[-1], "requests", 10**4)),
    ("dead_hosts_invent_no_request", lambda h: add(finals(h, "windows")[-1], "requests")),
    ("healthy_hosts_lose_nothing", lambda h: add(last(h, "audit")["lost"], "spool_full")),
    ("healthy_hosts_lose_nothing", lambda h: add(last(h, "audit")["unmatched"], "late")),
    ("healthy_hosts_lose_nothing", lambda h: add(finals(h, "entered")[-1], "requests", -(10**4))),
    ("healthy_hosts_lose_nothing", lambda h: forget(h, "death")),
    ("memory_is_bounded", lambda h: add(last(h, "status")["nodes"][0], "memory_bytes", 1 << 40)),
    ("answers_are_fresh", lambda h: delay(h, "windows", "time", 4)),
    ("finals_keep_up", lambda h: delay(h, "status", "asked", 21)),
    ("backlog_drains", stay_behind),
    ("names_the_cause", lambda h: of_kind(h, "incident")[0]["truth"].update(lock="0x1")),
]


@pytest.mark.parametrize("check, doctor", DOCTORS)
def test_a_doctored_history_fails(history, check, doctor):
    doctored = copy.deepcopy(history)
    doctor(doctored)
    assert check in violations(doctored, CHECKS)


def test_every_check_is_shown_to_fail():
    assert {check for check, _ in DOCTORS} == {check.__name__ for check in CHECKS}
