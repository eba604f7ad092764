"""Right graphs of the corpus that are called `doubtful`."""

import pytest

from lab.corpus.case import CORPUS, SUFFIX, score
from tests.known.mark import expect, known_bug

pytestmark = pytest.mark.slow
MOST_DOUBTED = 0.1


def doubted_share(scenario):
    name = f"scenarios/{scenario}"
    counts = score(name, CORPUS / f"{name}{SUFFIX}")["counts"]
    return 1 - (counts["undoubted"] - counts.get("false_undoubted", 0)) / counts["exact"]


@known_bug("behind job queues and timers, many right graphs are `ambiguous`")
@pytest.mark.parametrize(
    "scenario, control",
    [("plan_java_queues_a_job", "java_pool"), ("plan_gevent_times_out", "gunicorn_greenlets")],
)
def test_few_right_graphs_are_doubted(scenario, control):
    assert doubted_share(control) < MOST_DOUBTED
    share = doubted_share(scenario)
    expect(share < MOST_DOUBTED, share)
