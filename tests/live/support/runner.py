"""Runs scripts as tests."""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.corpus.scripts import last_line, run_live
from tests.known.mark import expect
from tests.live.support.outcome import BROKEN, HELD

# For one that takes a minute, or can fail by chance on a busy machine.
SLOW = pytest.mark.slow


def scripts_beside(file):
    """Their names, such as graphs/hang_ups."""
    paths = sorted(Path(file).parent.glob("*/*.py"))
    return [f"{path.parent.name}/{path.stem}" for path in paths if path.parent.name != "support"]


def _run(name, seconds):
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        return run_live(name, Path(folder), seconds), time.monotonic() - began


def start_scripts(items):
    """Starts the script of every chosen test, the slow ones first. They mostly wait."""
    limits = {
        item.callspec.params["name"]: 1500 if item.get_closest_marker("slow") else 90
        for item in items
        if "script_runs" in item.fixturenames
    }
    with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 2, 8)) as pool:
        names = sorted(limits, key=limits.get, reverse=True)
        yield {name: pool.submit(_run, name, limits[name]) for name in names}


def judge(test, run):
    done, seconds = run.result()
    said = last_line(done)
    print(done.stdout)
    test.user_properties.append(("outcome", f"{seconds:.0f} s: {said}"))
    if done.returncode not in (HELD, BROKEN):
        # On a busy machine a script may fail to bring its bug about. That shows nothing.
        excused = test.get_closest_marker("xfail") and "KNOWN_STRICT" not in os.environ
        stop = pytest.skip if excused else pytest.fail
        stop(f"RIG FAILED: it ended with {done.returncode} after {seconds:.0f} s: {said}")
    expect(done.returncode == HELD, said)
