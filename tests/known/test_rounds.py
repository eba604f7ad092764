"""Rounds of the independent check that fail. See docs/lab.md."""

import ctypes
import errno
import subprocess
import sys

import pytest

from lab.rig.programs import ROOT
from lab.witness.checks import memory_is_bounded, violations
from lab.witness.history import read
from lab.witness.stored import exports_follow_rejoins
from tests.known.mark import expect, known_bug

pytestmark = pytest.mark.slow


def play(name, folder, prepare=None):
    flags = "--seed=3101", f"--rounds={name}", f"--keep={folder}"
    subprocess.run([sys.executable, "-m", "lab.witness", *flags], cwd=ROOT, preexec_fn=prepare)
    return read(folder / name / "history.jsonl")


def forbid_perf_event_open():
    """As a container's default filter does."""
    allow, fail = 0x7FFF0000, 0x50000 | errno.EPERM
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    call = seccomp.seccomp_syscall_resolve_name(b"perf_event_open")
    assert seccomp.seccomp_rule_add(rules, fail, call, 0) == seccomp.seccomp_load(rules) == 0


@known_bug("with most of its heap on disk, a cluster does not catch up")
@pytest.mark.parametrize("name", ["crowd", "cap", "throng", "rush"])
def test_a_cluster_that_is_short_of_memory_catches_up(name, tmp_path):
    found = violations(play(name, tmp_path))
    assert found.keys() <= {"recovers"}
    expect("recovers" not in found, found)


@known_bug("for a few seconds after an upgrade, requests differ from those of a clean run")
def test_an_upgrade_changes_no_request(tmp_path):
    strict = """import runpy, lab.witness.upgrade
lab.witness.upgrade.RELEARNING = 0
runpy.run_module("lab.witness", run_name="__main__")"""
    subprocess.run([ROOT / "tools/build-release", "661f9185", "stitch-lab"], check=True)
    flags = "--rounds=upgrade", f"--released={ROOT}/build/releases/661f9185", f"--keep={tmp_path}"
    subprocess.run([sys.executable, "-c", strict, "--seconds=60", *flags], cwd=ROOT)
    found = violations(read(tmp_path / "upgrade/history.jsonl"))
    assert found.keys() <= {"equals_a_clean_run", "deep_audit_agrees"}
    expect(not found, found)


@known_bug("with timers alone, an overflowed heap can be unmapped too late")
def test_a_cluster_that_may_not_count_its_faults_stays_within_its_memory(tmp_path):
    found = list(memory_is_bounded(play("cap", tmp_path, forbid_perf_event_open)))
    expect(not found, found)


@known_bug("a request is exported once, when its window is first stored")
def test_exports_get_what_a_returned_host_adds(tmp_path):
    found = list(exports_follow_rejoins(play("absences", tmp_path)))
    expect(not found, found[:4])
