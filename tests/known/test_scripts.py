"""Runs the scripts in the folders beside this file. Each shows an open bug.

Once that is mended, move its script to the same folder of tests/live.
"""

import pytest

from tests.known.mark import TRIES, known_bug
from tests.live.support.outcome import BROKEN
from tests.live.support.runner import SLOW, judge, run_script, scripts_beside

QUICK = {"estates/pause_behind_streams"}
SCRIPTS = [
    pytest.param(name, marks=[known_bug("a known issue"), *([] if name in QUICK else [SLOW])])
    for name in scripts_beside(__file__)
]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(request, tracing_works, name):
    for _ in range(TRIES):
        done = run_script(request.node, name)
        if done.returncode == BROKEN:
            break
    judge(done)
