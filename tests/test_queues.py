"""Real brokers and workers, held against their own logs. `lab/queues` has the plays."""

import base64
import json
import re
import subprocess

import pytest

from lab.queues.estate import SHAPES, Estate
from lab.queues.grading import Grade, ask, grade
from lab.queues.plays import calm, record
from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite.run import Run
from tests.conventions import exported
from tests.recorded import unpack
from tests.replays import replayed, stitch

RECORDED = [
    "celery_late",
    "rq",
    "stream_batches",
    "go_pool",
    "go_relay",
    "amqp_inline",
    "amqp_go",
    "kafka_inline",
]
CHANGES = {
    "long_jobs": ("longer_jobs", r"3 jobs took about [89]\.\d+ s.*bank"),
    "other_queue": ("other_queue", r"busy with the jobs of queue reports, where more are made"),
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
    assert found == Grade(jobs, jobs, found.proven, found.complete, found.unsplit)
    return found


@pytest.mark.parametrize(
    ("shape", "anew"), [*((shape, False) for shape in RECORDED), *map(live, SHAPES)]
)
def test_each_job_has_its_bounds_its_wait_and_its_producer(tmp_path, shape, anew):
    found = assert_true_to_the_logs(played(tmp_path / "run", shape, "steady", anew))
    if shape in ("stream_batches", "amqp_inline") and not anew:
        assert found.proven == found.complete == found.jobs - 1
    assert found.unsplit == 0 or anew or shape == "kafka_inline"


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


def test_a_cluster_links_and_explains_as_its_recordings_do(tmp_path):
    folder = played(tmp_path / "run", "list_inline", "long_jobs")
    with replayed(folder, tmp_path / "cluster", nodes=2) as cluster:
        jobs = cluster.lines("requests", "--origin=job")
        assert jobs == ask(folder, "requests", "--origin=job")
        (producer,) = cluster.lines("show", jobs[-1]["producer"])
        assert [job["id"] for job in producer["jobs"]] == [jobs[-1]["id"]]
        assert cluster.json("why")["backlogs"] == ask(folder, "why")[0]["backlogs"]


def test_a_backlog_is_stored_and_opened_like_any_incident(page, tmp_path):
    folder = played(tmp_path / "run", "list_inline", "recovery")
    with replayed(folder, tmp_path / "cluster", nodes=2) as cluster:
        (row,) = [each for each in cluster.lines("incidents") if each["state"] == "backlog"]
        assert row["ended_ns"] and row in ask(folder, "incidents")
        inside = f"--range={row['began_ns'] / 1e9 + 1}..{row['began_ns'] / 1e9 + 2}"
        # Only a stored incident has its end in a range that stops before it.
        wait_until(lambda: row in cluster.lines("incidents", inside), "storing")
        why = json.loads(get(cluster.nodes[0].http, f"/api/v1/why?incident={row['incident']}").body)
        assert [why[key] for key in ("state", "verdict", "incident")] == [
            row[key] for key in ("state", "verdict", "incident")
        ]
        cluster.lines("incidents", inside, f"--save={tmp_path}/saved.html")
        page.open(f"http://{cluster.nodes[0].http}/#view=incidents&{inside[2:]}")
        page.click(page.see(".incidents li", "queue orders").partition("backlog")[0].strip())
        page.see("h1", "jobs waited up to .* in queue orders")
    page.open((tmp_path / "saved.html").as_uri())
    page.see("h1", "jobs waited up to .* in queue orders")


@pytest.mark.parametrize(
    "shape, system",
    [("celery_late", "redis"), ("amqp_inline", "rabbitmq"), ("kafka_inline", "kafka")],
)
def test_spans_link_a_job_and_its_producer_both_ways(tools, tmp_path, shape, system):
    folder = played(tmp_path / "run", shape, "steady")
    spans = {(s["traceId"], s["spanId"]): s for s in exported("--input", folder, "--origin=all")}

    def linked(span):
        ends = (spans[link["traceId"], link["spanId"]] for link in span.get("links", []))
        return [end["attributes"]["stitch.request.id"] for end in ends]

    roots = {span["attributes"].get("stitch.request.id"): span for span in spans.values()}
    jobs = [job for job in ask(folder, "requests", "--origin=job") if job["producer"]]
    assert len(jobs) > 10
    for job in jobs:
        span = roots[job["id"]]
        assert (span["kind"], span["name"]) == (5, f"process {job['queue']}")
        assert span["attributes"]["messaging.system.name"] == system
        assert linked(span) == [job["producer"]] and job["id"] in linked(roots[job["producer"]])


def test_a_link_leads_into_the_trace_that_its_producer_came_with(tools, tmp_path):
    folder = played(tmp_path / "run", "list_inline", "in_traces")
    spans = exported("--input", folder, "--origin=all", "--unsampled")
    by_id = {(span["traceId"], span["spanId"]): span for span in spans}
    jobs = sorted((s for s in spans if s["kind"] == 5), key=lambda s: int(s["startTimeUnixNano"]))
    for number, job in enumerate(jobs[-8:], 1):
        (link,) = job["links"]
        producer = by_id[link["traceId"], link["spanId"]]
        assert [by_id[back["traceId"], back["spanId"]] for back in producer["links"]] == [job]
        assert (base64.b64decode(link["traceId"]) == number.to_bytes(16)) == (number % 2 == 1)


@pytest.mark.slow
def test_a_live_cluster_tells_of_jobs_while_they_wait(tmp_path, tracing_works):
    with Cluster(tmp_path / "cluster", 2) as cluster, Run(tmp_path, 0, cluster.address) as run:
        estate = Estate(run, SHAPES["celery"], traced_broker=True)
        calm(estate)
        for _ in range(3):
            estate.order(seconds=40)
        estate.load(10, 12, 0.1)
        why = cluster.json("why")
        metrics = get(cluster.nodes[0].http, "/metrics").body
    assert why["state"] == "backlog", why["verdict"]
    assert re.search(r"still wait; 3 jobs have run for .* held by bank", why["verdict"])
    assert re.search(r'verdict_backlog_seconds\{.*change="longer_jobs".*\} \d\d', metrics)
    waiting = re.search(r'queue_waiting\{queue="orders".* (\S+)', metrics)[1]
    assert float(waiting) == pytest.approx(120, abs=15)


def test_jobs_stay_out_of_users_figures_and_no_content_leaves(tmp_path):
    folder = played(tmp_path / "run", "celery_late", "steady")
    assert {request["hops"][0]["tier"] for request in ask(folder, "requests")} == {"shop"}
    edges = {(edge["caller"], edge["callee"]) for edge in ask(folder, "services")}
    assert edges >= {("shop", "queue orders"), ("queue orders", "settler"), ("settler", "bank")}
    for host in "shop-1", "settler-1":
        dump = stitch("dump", folder / f"{host}.stitch")
        assert not re.search(r"[0-9a-f]{8}-[0-9a-f]{4}-|unacked|_kombu", dump)


def test_the_page_leads_from_a_backlog_to_a_job_and_its_producer(page, tmp_path):
    folder = played(tmp_path / "run", "list_inline", "long_jobs")
    ui = [STITCH, "ui", f"--input={folder}", "--http=127.0.0.1:0"]
    with running(ui, stderr=subprocess.PIPE) as server:
        page.open(re.search(r"http://\S+", server.stderr.readline())[0])
        page.see("h1", "in queue orders for settler")
        page.click("Open a long job")
        page.see("h1", "A job of orders at settler")
        page.click("Open the request that made it")
        page.see("h1", "A request for POST /orders")
        page.see(".card", "Jobs that it made")
