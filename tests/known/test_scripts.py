"""Runs the scripts in the folders beside this file. Each shows an open bug.

Once that is mended, move its script to the same folder of tests/live.
"""

import pytest

from tests.known.mark import known_bug
from tests.live.support.runner import SLOW, judge, scripts_beside

# Most depend on how real servers are scheduled, so a run in which the bug hides is no failure.
OPEN = known_bug("a known issue")
CERTAIN = known_bug("a known issue", certain=True)
QUICK = {"estates/pause_behind_streams": [CERTAIN], "graphs/unawaited_call": [OPEN]}
SCRIPTS = [
    pytest.param(name, marks=QUICK.get(name, [OPEN, SLOW])) for name in scripts_beside(__file__)
]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(request, script_runs, name):
    judge(request.node, script_runs[name])
