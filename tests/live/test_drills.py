"""Runs the scripts in drills/: faults on a busy cluster. Each takes 2 to 7 minutes, and 4 cores."""

import pytest

from tests.live.support.runner import SLOW, judge, run_script, scripts_beside


@SLOW
@pytest.mark.parametrize("name", [n for n in scripts_beside(__file__) if n.startswith("drills/")])
def test_drill(request, name):
    judge(run_script(request.node, name))
