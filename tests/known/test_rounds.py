"""Rounds of the independent check that fail. See docs/lab.md."""

import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness.checks import CHECKS, memory_is_bounded, violations
from lab.witness.history import of_kind, read
from tests.known.mark import expect, known_bug

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module", params=["crowd", "cap", "throng", "rush"])
def history(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("witness")
    flags = "--seed=3101", f"--rounds={request.param}", f"--keep={folder}"
    subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT)
    return read(folder / request.param / "history.jsonl")


@known_bug("with most of its heap on disk, a cluster does not catch up")
def test_a_cluster_that_is_short_of_memory_catches_up(history):
    found = violations(history, [check for check in CHECKS if check is not memory_is_bounded])
    assert found.keys() <= {"recovers"}
    expect("recovers" not in found, found)


@known_bug("with most of its heap on disk, a stitcher passes --memory a little")
def test_a_cluster_that_is_short_of_memory_stays_within_it(history):
    peak = max(entry["peak"] for entry in of_kind(history, "memory"))
    assert 0 < peak <= history[0]["memory"] + (2 << 20)  # As the manual admits.
    expect(peak <= history[0]["memory"], peak)
