"""Scenarios of the suite that miss their targets. docs/accuracy.md has their figures."""

import pytest

from lab.suite.job import Job
from tests.known.mark import expect, known_bug
from tests.live.test_mended_scenarios import SEED, expect_exact_graphs

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("tracing_works")]


@known_bug("Java's gRPC gets too few graphs exactly right")
def test_graphs_are_exact(tmp_path):
    expect_exact_graphs("java_grpc_streams", tmp_path)


@known_bug("over 0.1% of likely graphs are wrong, above all on a busy machine")
@pytest.mark.parametrize(
    "name",
    [
        "plan_node_pauses",
        "plan_gevent_times_out",
        "python_fan_out",
        "lock_behind_a_clients_loop",
        "node_timer_in_place_of_a_call",
        "lock_never_released",
    ],
)
def test_likely_graphs_are_exact(name, tmp_path):
    report = Job(name, SEED, tmp_path / name).run()
    assert not report.counts["false_complete"], report.graph_line()
    expect(
        report.counts["false_undoubted"] * 1000 <= report.counts["undoubted"], report.graph_line()
    )
