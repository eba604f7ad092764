"""Rounds of the independent check that are slow. See docs/lab.md."""

import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness.checks import violations
from lab.witness.history import read

pytestmark = pytest.mark.slow


def test_every_deep_audit_has_a_verdict(tmp_path):
    flags = "--seed=3", "--seconds=100", "--rounds=replay", f"--keep={tmp_path}"
    subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT)
    assert violations(read(tmp_path / "replay/history.jsonl")) == {}
