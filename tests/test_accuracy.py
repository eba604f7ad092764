"""A quick part of the suite of real servers. `make suite` runs all of it.

How many graphs are exact, and what `why` names, depend on timing: see tests/recorded. What holds on
a machine of any speed is also checked in a live run.
"""

import json
import math
import re
import subprocess
import sys

import pytest

from lab.grade.product import Source, time_range
from lab.grade.report import grade
from lab.grade.truth import Truth
from lab.grade.verdict import judge
from lab.rig.cluster import Cluster
from lab.rig.namespaces import ISOLATE
from lab.rig.programs import ROOT, STITCH
from lab.rig.waiting import wait_until
from lab.suite import machine, payments
from lab.suite.job import Job
from lab.suite.run import Run
from lab.suite.scenario import SCENARIOS, Purpose
from lab.suite.table import EXACT_TARGETS
from tests.recorded import FORMS, unpack

LEAST_CHANCE = 1e-5
LEAST_BLAMED = 20  # Over 1% of an incident's requests, which is enough to move p99.
BACKLOG = 256  # With thousands of open requests, the servers of a starved machine never recover.
QUICK = [
    "address_translation",
    "rewritten_sequence_numbers",
    "connections_older_than_the_collector",
    "equal_addresses_in_two_namespaces",
    "reused_pids_and_descriptors",
    "server_speaks_first",
    "commands_with_no_reply",
    "tls_kept_alive",
    "large_replies",
    "java_pool",
    "nginx_python_postgres",
    "haproxy_splice",
    "nginx_node_redis",
    "go_grpc_tls_in_sequence",
    "go_mutex",
    "lost_events",
    "lock_fills_pools_upstream",
    "mariadb_row_lock",
    "worker_behind_a_list_computes",
    "reply_is_held_back",
    "clocks_500_ms_apart",
]
PROVEN_BY_TASKS = {
    "tasks_of_streams_on_uvloop": 0.5,
    "tasks_of_gevent": 0.15,
    "tasks_that_await_threads": 0.3,
}


def chance_of_misses(misses, requests, exact_target):
    """Of this many misses or more, if each request is exact with just the target's chance."""
    log_hit, log_miss = math.log(exact_target / 100), math.log1p(-exact_target / 100)
    return 1 - sum(
        math.exp(math.log(math.comb(requests, k)) + k * log_miss + (requests - k) * log_hit)
        for k in range(misses)
    )


@pytest.mark.parametrize("target, most", [(99.9, 9), (99, 35)])
def test_a_short_run_may_miss_only_what_chance_explains(target, most):
    assert chance_of_misses(most, 1594, target) >= LEAST_CHANCE
    assert chance_of_misses(most + 1, 1594, target) < LEAST_CHANCE


def check(report, exact_target):
    """A run this short cannot confirm 99.9%, but it can have too many misses to fit it."""
    print(report.graph_line())
    assert not report.broken_promises(), report.cases
    requests, exact = report.counts["requests"], report.counts["exact"]
    assert requests > 100
    assert exact * 100 >= min(exact_target, 99) * requests, report.cases
    assert chance_of_misses(requests - exact, requests, exact_target) >= LEAST_CHANCE, report.cases


def run_scenario(name, folder, form="live"):
    """Returns the grader's report, and the requests."""
    job = Job(name, 1, folder / name, BACKLOG)
    if form == "recorded":
        (unpack(f"scenarios/{name}", job.folder, lambda _: job.run()) / "recorded").touch()
    report = job.run()
    assert not report.broken_promises(), report.cases
    assert report.counts["requests"] > 100
    assert report.counts["changed_by_clocks"] == 0
    return report, Source("--input", str(job.folder)).lines("requests")


@pytest.mark.parametrize("name", QUICK)
def test_a_live_run_gives_exact_graphs_and_breaks_no_promise(tracing_works, tmp_path, name):
    assert run_scenario(name, tmp_path)[0].counts["exact"] > 100


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("name", QUICK)
def test_a_scenario_meets_its_targets(tmp_path, name, form):
    report, scenario = run_scenario(name, tmp_path, form)[0], SCENARIOS[name]
    check(report, EXACT_TARGETS[scenario.shape])
    if scenario.purpose is Purpose.INCIDENT:
        assert report.counts["blamed"] >= LEAST_BLAMED, report.verdict.detail
        assert form == "live" or report.verdict.right, report.verdict.detail


def test_a_timers_call_in_place_of_a_requests_is_never_proven(tracing_works, tmp_path):
    report, _ = run_scenario("node_timer_in_place_of_a_call", tmp_path)
    assert report.counts["right"] > 100


@pytest.mark.parametrize("name", PROVEN_BY_TASKS)
def test_a_live_collector_reports_tasks_that_prove_calls(tracing_works, tmp_path, name):
    assert run_scenario(name, tmp_path)[0].counts["right_proven"] > 0


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("name", PROVEN_BY_TASKS)
def test_tasks_prove_calls_that_no_timing_tells_apart(tmp_path, name, form):
    """A busy collector takes longer to learn the types. Greenlets' children prove nothing."""
    counts = run_scenario(name, tmp_path, form)[0].counts
    assert counts["right_proven"] >= PROVEN_BY_TASKS[name] * counts["links"]


@pytest.mark.parametrize("form", FORMS)
def test_a_message_that_needs_no_reply_is_no_long_request(tmp_path, form):
    _, graphs = run_scenario("calm_one_way_messages", tmp_path, form)
    unanswered = [graph for graph in graphs if "no_reply" in graph["hops"][0]["flags"]]
    assert all(graph["latency_ns"] < 10**9 for graph in unanswered)


def test_a_firewall_that_collectors_were_not_told_of_is_named(tracing_works, tmp_path):
    script = """import pathlib, sys
from lab.rig.namespaces import enter_new_network
from lab.suite import patterns, run
enter_new_network()
with run.Run(pathlib.Path(sys.argv[1]), 1) as lab:
    patterns.across_a_firewall(lab)"""
    subprocess.run([*ISOLATE, sys.executable, "-c", script, tmp_path], cwd=ROOT, check=True)
    asked = subprocess.run([STITCH, "audit", "--input", tmp_path], capture_output=True, text=True)
    assert "10.9.1.2:7001" in asked.stderr and "--behind-firewall" in asked.stderr


@pytest.mark.parametrize("form", FORMS)
def test_a_bystander_is_blamed_for_nothing_but_its_cpu(tmp_path, form):
    report, graphs = run_scenario("bystander_takes_the_interrupts", tmp_path, form)
    check(report, 99.9)
    assert any(len(graph["hops"]) > 2 for graph in graphs), "no call timed out"
    for row in (row for graph in graphs for row in graph["blame"]):
        assert row["thread"] != "bystander"
        assert row["kind"] == "runqueue" or (row["holder"] or {}).get("thread") != "bystander"


def run_with_clocks_5_s_off(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        with Run(tmp_path / "run", 1, cluster.address) as run:
            machine.set_wall_clock(run, "order-1", 5)
            machine.set_wall_clock(run, "ledger-2", -5)
            hold = {
                "ledger-2": {
                    "incident": "hold",
                    "holder_does": "sleep",
                    "incident_ms": 150,
                }
            }
            run.load_through_incident(*payments.tiers(run, hold, ["ledger", "order"]), rate=200)
        cluster.settle()
        truth = Truth.load(run.folder)
        period = time_range(truth.incidents[0]["from_ns"], truth.incidents[0]["to_ns"])
        return grade(truth, Source("--cluster", cluster.address), f"--range={period}")


def test_live_hosts_whose_clocks_are_5_s_off_are_joined(tracing_works, tmp_path):
    report = run_with_clocks_5_s_off(tmp_path)
    assert not report.broken_promises(), report.cases
    assert report.counts["exact"] > 100


@pytest.mark.slow
def test_live_hosts_whose_clocks_are_5_s_off_meet_the_targets(tracing_works, tmp_path):
    report = run_with_clocks_5_s_off(tmp_path)
    check(report, 99)
    assert report.verdict.named, report.verdict.detail


def test_lock_is_named_while_it_is_still_held(tracing_works, tmp_path):
    forever = {"incident": "hold", "holder_does": "sleep", "incident_ms": 3_600_000}
    with Cluster(tmp_path / "cluster") as cluster, Run(tmp_path / "run", 1, cluster.address) as run:
        orders = payments.tiers(run, {"ledger-1": forever}, ["ledger", "order"])
        run.start_load(orders, rate=50, seconds=600)
        log = run.folder / "ledger-1.truth.jsonl"
        line = wait_until(lambda: re.search('.*"type":"incident"}', log.read_text()), "the hold")
        truth = Truth([json.loads(line[0])])
        wait_until(lambda: judge(truth, cluster.json("why")).named, "why to name the lock", 60)
