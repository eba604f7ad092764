"""Scenarios of the suite that once missed their targets."""

import json
import subprocess
import sys

import pytest

from lab.rig.namespaces import ISOLATE
from lab.rig.programs import ROOT, STITCH, output
from lab.suite.job import Job
from lab.suite.scenario import SCENARIOS
from lab.suite.table import EXACT_TARGETS
from tests.known.mark import expect

SEED = 2711
pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("tracing_works")]


def expect_exact_graphs(name, folder):
    report = Job(name, SEED, folder / name).run()
    least = EXACT_TARGETS[SCENARIOS[name].shape] / 100 * report.counts["requests"]
    expect(report.counts["exact"] >= least, report.graph_line())


def test_graphs_through_a_pool_of_pythons_threads_are_exact(tmp_path):
    expect_exact_graphs("uvicorn_lock", tmp_path)


@pytest.mark.parametrize(
    "name",
    [
        "lock_behind_http2",
        "go_throttled",
        "pages_come_from_disk",
        "pgbouncer_pool_exhausted",
        "postgres_commits_slowly",
        "puma_interpreter_lock",
        "puma_workers_linger",
        "tomcat_collection_pause",
    ],
)
def test_the_cause_is_named_with_its_share(name, tmp_path):
    verdict = Job(name, SEED, tmp_path / "run").run().verdict
    assert verdict.right, verdict.detail


def test_p99_is_the_clients(tmp_path):
    entries = Job("process_per_connection", SEED, tmp_path / "run").run().entries
    expect(entries.p99_fits(), entries)


def test_firewall_makes_no_requests(tmp_path):
    script = """import pathlib, sys
from lab.rig import namespaces
from lab.suite import patterns, run
namespaces.enter_new_network()
with run.Run(pathlib.Path(sys.argv[1]), 1) as lab:
    patterns.across_a_firewall(lab)"""
    subprocess.run([*ISOLATE, sys.executable, "-c", script, tmp_path], cwd=ROOT, check=True)
    requests = output(STITCH, "requests", "--json", f"--input={tmp_path}").splitlines()
    entries = {json.loads(request)["hops"][0]["tier"] for request in requests}
    assert "order" in entries
    expect(entries == {"order"}, f"requests enter at {entries}")


def test_no_proxy_is_blamed_for_dropped_replies(tmp_path):
    incident = "mtu-black-hole"
    command = [sys.executable, "-m", "lab.firsts", tmp_path, "--round=4", "--only", incident]
    subprocess.run(command, cwd=ROOT, check=True)
    grade = json.loads((tmp_path / incident / "grade.json").read_text())["grade"]
    assert grade not in ("void", "ungraded")
    expect(grade != "wrong", grade)
