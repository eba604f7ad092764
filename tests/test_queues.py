"""Real brokers and workers, held against their own logs. `lab/queues` has the plays."""

import re

import pytest

from lab.queues.estate import SHAPES
from lab.queues.grading import Grade, ask, grade
from lab.queues.plays import record
from lab.rig.http import get
from tests.recorded import unpack
from tests.replays import replayed, stitch

RECORDED = ["celery", "rq", "stream_batches", "go_pool", "amqp_inline", "kafka_inline"]
CHANGES = {
    "long_jobs": ("longer_jobs", r"3 jobs took about [89]\.\d+ s.*bank"),
    "slow_bank": ("longer_jobs", r"each takes longer.*bank"),
    "flood": ("more_jobs", r"mostly by POST /orders/import at shop"),
    "fewer_workers": ("fewer_workers", r"1, down from 3"),
}


def played(folder, shape, play, live=False):
    def make(into):
        record(into, shape, play)

    if live:
        make(folder)
        return folder
    return unpack(f"queues_{shape}_{play}", folder, make)


def live(*values):
    return pytest.param(*values, True, marks=pytest.mark.slow)


def assert_true_to_the_logs(folder):
    found = grade(folder)
    jobs = found.logged
    assert found == Grade(jobs, jobs, proven=jobs, complete=found.complete)


@pytest.mark.parametrize(
    ("shape", "anew"), [*((shape, False) for shape in RECORDED), *map(live, SHAPES)]
)
def test_each_job_has_its_bounds_its_wait_and_its_producer(tmp_path, shape, anew):
    assert_true_to_the_logs(played(tmp_path / "run", shape, "steady", anew))


@pytest.mark.parametrize("shape", ["celery_late", "stream_batches"])
def test_a_job_fails_when_its_worker_dies_and_runs_again(tmp_path, shape):
    folder = played(tmp_path / "run", shape, "death")
    (died,) = ask(folder, "requests", "--origin=job", "--failed")
    (producer,) = ask(folder, "show", died["producer"])
    jobs = ask(folder, "requests", "--origin=job")
    assert len(jobs) == grade(folder).logged
    if shape == "stream_batches":
        (again,) = [job for job in jobs if job.get("redelivered")]
        assert [job["id"] for job in producer["jobs"]] == [died["id"], again["id"]]


@pytest.mark.parametrize("play", CHANGES)
def test_why_says_what_made_jobs_wait(tmp_path, play):
    change, words = CHANGES[play]
    (why,) = ask(played(tmp_path / "run", "list_inline", play), "why")
    (backlog,) = why["backlogs"]
    assert (why["state"], backlog["queue"], backlog["tier"]) == ("backlog", "orders", "settler")
    assert [each["change"] for each in backlog["changes"]] == [change]
    assert re.search(words, why["verdict"])
