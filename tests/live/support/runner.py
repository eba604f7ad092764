"""Runs scripts as tests."""

import os
import tempfile
from pathlib import Path

import pytest

from lab.corpus.scripts import last_line, run_live
from tests.known.mark import expect
from tests.live.support.outcome import BROKEN, HELD, NOT_INSTALLED

# For a test that takes minutes, or that judges the timing of a live run.
SLOW = pytest.mark.slow


def scripts_beside(file):
    """Their names, such as graphs/hang_ups."""
    paths = sorted(Path(file).parent.glob("*/*.py"))
    return [f"{path.parent.name}/{path.stem}" for path in paths if path.parent.name != "support"]


def run_script(test, name):
    """Returns the finished script. It has namespaces of its own."""
    if os.geteuid() != 0:
        pytest.skip("namespaces need root")
    with tempfile.TemporaryDirectory() as folder:
        done = run_live(name, Path(folder), 1500 if test.get_closest_marker("slow") else 90)
    print(done.stdout)
    return done


def judge(done):
    if done.returncode == NOT_INSTALLED:
        pytest.skip(last_line(done))
    if done.returncode not in (HELD, BROKEN):
        pytest.fail(f"RIG FAILED: it ended with {done.returncode}: {last_line(done)}")
    expect(done.returncode == HELD, last_line(done))
