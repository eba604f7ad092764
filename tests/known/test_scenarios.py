"""Scenarios of the suite that miss their targets. docs/accuracy.md has their figures."""

import pytest

from lab.suite.job import Job
from tests.known.mark import expect, known_bug
from tests.live.test_mended_scenarios import SEED, expect_exact_graphs

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("tracing_works")]


@known_bug("Java's gRPC gets too few graphs exactly right")
def test_graphs_are_exact(tmp_path):
    expect_exact_graphs("java_grpc_streams", tmp_path)


@known_bug("`why` names no cause, another kind of cause, or too small a share")
@pytest.mark.parametrize(
    "name",
    [
        "pages_come_from_disk",
        "puma_workers_linger",
        "go_throttled",
        "tomcat_collection_pause",
    ],
)
def test_cause_is_named(name, tmp_path):
    verdict = Job(name, SEED, tmp_path / name).run().verdict
    expect(verdict.right, verdict.detail)
