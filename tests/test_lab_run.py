"""A workload's run starts however its process was started."""

import os

import pytest

from lab.suite import run


@pytest.mark.parametrize(
    "before, during, after", [("", "", ""), ("/autogroup-7 nice 3\n", str(run.NICENESS), "3")]
)
def test_a_run_raises_its_session_only_if_it_has_one(tmp_path, monkeypatch, before, during, after):
    group = tmp_path / "autogroup"
    group.write_text(before)
    monkeypatch.setattr(run, "SESSION_GROUP", group)
    monkeypatch.setattr(os, "setpriority", lambda *arguments: None)
    with run.Run(tmp_path / "run", 1):
        assert group.read_text() == during
    assert group.read_text() == after
