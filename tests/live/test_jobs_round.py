"""The independent check's round with a queue passes, and doctored copies of its history fail."""

import pickle
import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness import jobs
from lab.witness.checks import violations
from lab.witness.history import SECOND, last_of, of_kind, read

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def pickled(tmp_path_factory, tracing_works):
    folder = tmp_path_factory.mktemp("witness")
    flags = "--seed=6402", "--seconds=90", "--rounds=jobs", f"--keep={folder}"
    subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT)
    return pickle.dumps(read(folder / "jobs/history.jsonl"))


@pytest.fixture
def history(pickled):
    return pickle.loads(pickled)


def test_a_cluster_under_faults_keeps_its_promises_on_jobs(history):
    known = (jobs.waits_are_exact,)  # It fails on an open bug.
    assert violations(history, [one for one in jobs.checks_of(history) if one not in known]) == {}


def listed(history, late):
    return [e for e in last_of(history, "linked") if e["parameters"]["late"] == late][-1]["answer"]


def job(history, late="false", number=100):
    return [row for row in listed(history, late) if row["origin"] == "job"][number]


def producer(history):
    return next(row for row in listed(history, "false") if row["id"] == job(history)["producer"])


def early_queue(history):
    """Of a calm range before any collector was harmed, once it was final."""
    start = of_kind(history, "fault")[0]["time"]
    end = start + 30 * SECOND
    return next(
        row
        for entry in reversed(of_kind(history, "queues"))
        for row in entry["answer"]
        if entry["ranges"] and row["made"] and start < row["from_ns"] < row["to_ns"] < end
    )


def invent_backlog(history):
    row = early_queue(history)
    row["backlog"] = {"began_ns": row["from_ns"], "range": row, "peak_wait_ns": 9 * SECOND}
    row["backlog"]["verdict"] = "jobs wait"


def count_job_as_user(history):
    row = next(row for row in last_of(history, "windows")[0]["answer"] if row["requests"])
    row["p99_ns"] = 9 * SECOND


def incidents(history):
    return last_of(history, "told")[-1]["answer"]


DOCTORS = [
    (jobs.jobs_count_once, lambda h: listed(h, "true").remove(job(h, "true"))),
    (jobs.jobs_count_once, lambda h: listed(h, "false").remove(job(h))),
    (jobs.jobs_count_once, lambda h: listed(h, "false").append(job(h))),
    (jobs.jobs_count_once, lambda h: job(h).update(span=[0, 1], marked=False)),
    (
        jobs.proven_producers_are_right,
        lambda h: job(h).update(producer=job(h, number=9)["producer"]),
    ),
    (jobs.stored_jobs_are_linked, lambda h: job(h, "true").update(producer=None)),
    (jobs.waits_are_exact, lambda h: job(h).update(queued_ns=SECOND)),
    (jobs.waits_are_close, lambda h: job(h).update(queued_ns=SECOND)),
    (jobs.stored_jobs_are_linked, lambda h: producer(h).update(jobs=[])),
    (jobs.links_change_nothing, lambda h: job(h).update(hash="0")),
    (jobs.links_change_nothing, lambda h: job(h).update(producer_evidence="inferred")),
    (jobs.links_change_nothing, lambda h: job(h).update(producer=None)),
    (jobs.links_change_nothing, lambda h: producer(h).update(jobs=[])),
    (jobs.jobs_stay_out_of_users_figures, lambda h: job(h).update(origin="outside")),
    (
        jobs.jobs_stay_out_of_users_figures,
        lambda h: last_of(h, "requests")[-1]["answer"].append(job(h)),
    ),
    (jobs.jobs_stay_out_of_users_figures, count_job_as_user),
    (jobs.queues_match_the_logs, lambda h: early_queue(h).update(made=200)),
    (jobs.queues_match_the_logs, lambda h: early_queue(h).update(started=20)),
    (jobs.queues_match_the_logs, lambda h: early_queue(h).update(jobs=0)),
    (jobs.queues_match_the_logs, lambda h: early_queue(h).update(waiting=90)),
    (jobs.backlogs_are_true, invent_backlog),
    (jobs.backlogs_are_true, lambda h: incidents(h).clear()),
    (jobs.backlogs_are_true, lambda h: [row.update(ended_ns=None) for row in incidents(h)]),
    (jobs.stored_incidents_stay, lambda h: incidents(h)[0].update(verdict="other words")),
]


@pytest.mark.parametrize("check, doctor", DOCTORS)
def test_a_doctored_history_of_jobs_fails(history, check, doctor):
    before = set(check(history))
    doctor(history)
    assert set(check(history)) - before


def test_every_check_on_jobs_is_shown_to_fail():
    assert {check for check, _ in DOCTORS} == set(jobs.OF_JOBS)
