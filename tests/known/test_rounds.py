"""Rounds of the independent check that fail. See docs/lab.md."""

import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness.checks import violations
from lab.witness.history import read
from tests.known.mark import expect, known_bug

pytestmark = pytest.mark.slow


@known_bug("with most of its heap on disk, a cluster does not catch up")
@pytest.mark.parametrize("name", ["crowd", "cap", "throng", "rush"])
def test_a_cluster_that_is_short_of_memory_catches_up(name, tmp_path):
    flags = "--seed=3101", f"--rounds={name}", f"--keep={tmp_path}"
    subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT)
    found = violations(read(tmp_path / name / "history.jsonl"))
    assert found.keys() <= {"recovers"}
    expect("recovers" not in found, found)


@known_bug("for a few seconds after an upgrade, requests differ from those of a clean run")
def test_an_upgrade_changes_no_request(tmp_path):
    strict = """import runpy, lab.witness.upgrade
lab.witness.upgrade.RELEARNING = 0
runpy.run_module("lab.witness", run_name="__main__")"""
    subprocess.run([ROOT / "tools/build-release", "d043e59c", "stitch-lab"], check=True)
    flags = "--rounds=upgrade", f"--released={ROOT}/build/releases/d043e59c", f"--keep={tmp_path}"
    subprocess.run([sys.executable, "-c", strict, "--seconds=60", *flags], cwd=ROOT)
    found = violations(read(tmp_path / "upgrade/history.jsonl"))
    assert found.keys() <= {"equals_a_clean_run", "deep_audit_agrees"}
    expect(not found, found)
