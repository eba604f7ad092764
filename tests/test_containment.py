"""What crashes or stalls stays apart from what stores events, on real processes."""

import ctypes
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from lab.rig.api import get
from lab.rig.cluster import Cluster
from lab.rig.members import Member
from lab.rig.programs import STITCH_LAB
from lab.rig.usage import Process
from lab.rig.waiting import wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_THREADS = 0x40000000


@pytest.fixture(scope="module")
def recordings(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("fleet")
    fleet = [STITCH_LAB, "fleet", "--hosts=6", "--seed=3", "--rate=20000", "--seconds=14"]
    subprocess.run([*fleet, f"--output={folder}"], check=True, capture_output=True)
    return folder


def answer_process(node: Member) -> Process:
    return wait_until(node.answer_process, "the process that answers")


def has_ended(process: Process) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{process.pid}/stat").read_text().rpartition(") ")[2].startswith("Z")
    return True


@contextmanager
def stopped_thread(pid: int, name: str) -> Iterator[None]:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    thread = next(int(task.name) for task in tasks if (task / "comm").read_text().strip() == name)
    libc = ctypes.CDLL(None)
    assert libc.ptrace(PTRACE_SEIZE, thread, None, None) == 0
    assert libc.ptrace(PTRACE_INTERRUPT, thread, None, None) == 0
    os.waitpid(thread, ALL_THREADS)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread, None, None)


def test_a_stitcher_outlives_the_process_that_answers_and_leaves_none_behind(
    tmp_path: Path, recordings: Path
) -> None:
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        node = cluster.nodes[0]
        cluster.run("replay", "--speed=max", str(recordings))
        cluster.settle()
        windows, born = cluster.lines("windows"), node.born()
        for fault in signal.SIGSEGV, signal.SIGKILL, signal.SIGABRT:
            victim = answer_process(node)
            os.kill(victim.pid, fault)
            wait_until(lambda victim=victim: has_ended(victim), "its end")
            assert cluster.lines("windows") == windows
        assert node.alive() and node.born() == born

        last = answer_process(node)
        os.kill(last.pid, signal.SIGSTOP)
        assert cluster.json("status")["nodes"][0]["live"] and cluster.json("audit")["balanced"]
        node.kill()
        wait_until(lambda: has_ended(last), "the end of the process that answers")


def test_a_step_that_keeps_failing_shows_in_status_and_metrics(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        node = cluster.nodes[0]

        def is_listed() -> bool:
            with suppress(ProcessLookupError):
                os.kill(answer_process(node).pid, signal.SIGKILL)
            get(node.http, "/api/v1/extent")
            failing = cluster.json("status")["nodes"][0]["failing"]
            return any(step["step"] == "answering" for step in failing)

        wait_until(is_listed, "the failing step", 300)
        assert "the process that answers was ended by a signal" in cluster.run("status")
        assert 'stitch_step_failing_seconds{step="answering"}' in get(node.http, "/metrics").body


def test_liveness_fails_while_the_loop_is_stuck(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        node = cluster.nodes[0]
        with stopped_thread(node.pid, "stitch-loop"):
            wait_until(lambda: get(node.http, "/healthz").status == 503, "a failed probe")
        wait_until(lambda: get(node.http, "/healthz").status == 200, "a passed probe")
