"""What a collector has read or probed on a volume does not keep it busy."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from test_harm import TLS_USER, links_of
from tracing import Recorder

from lab.rig.waiting import wait_until
from lab.suite.middle import build_go
from tests.known.mark import expect


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copy(next(Path("/usr/lib").glob("*-linux-gnu/libssl.so.3")), ".")


def await_probes(recorder):
    assert "reading frames inside TLS" in recorder.process.stderr.readline()


def test_a_volume_is_free_once_its_probed_process_has_ended():
    os.mkdir("volume")
    script = f"""mount -t tmpfs none volume; cp libssl.so.3 volume
        LD_LIBRARY_PATH=volume {sys.executable} -c '{TLS_USER}' &
        read end; kill $!; wait; umount volume"""
    with subprocess.Popen(["unshare", "-m", "sh", "-c", script], stdin=subprocess.PIPE) as deploy:
        with Recorder(Path("a.stitch"), "--pid", deploy.pid) as recorder:
            await_probes(recorder)
            recorder.freeze()
            deploy.communicate(b"\n")
    expect(deploy.returncode == 0, "the volume is busy")


def test_a_go_programs_volume_is_free_and_its_probes_go_while_the_collector_is_stopped(tmp_path):
    os.mkdir("volume")
    Path("main.go").write_text(
        "package main\nfunc main() { for { for i := 0; i < 1e7; i++ {}; println() } }"
    )
    build_go(tmp_path, tmp_path / "busy")
    script = """mount -t tmpfs none volume; cp busy volume; volume/busy 2>/dev/null &
        read end; kill $!; wait; umount volume"""
    with subprocess.Popen(["unshare", "-m", "sh", "-c", script], stdin=subprocess.PIPE) as deploy:
        with Recorder(Path("a.stitch"), "--pid", deploy.pid) as recorder:
            assert "following" in recorder.process.stderr.readline()
            recorder.await_text("main.main", "--no-events")
            recorder.freeze()
            probes = links_of(recorder.process)
            deploy.communicate(b"\n")
            wait_until(lambda: not links_of(recorder.process), "the probes to go", 20)
    assert probes and deploy.returncode == 0
