"""Faults that end a sender or its stream. Each undoes itself when its block ends."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from lab.cluster import STITCH
from lab.witness.progress import await_seal
from lab.witness.readers import ask
from lab.witness.rig import TRAFFIC, Process, Rig

SILENCE_LIMIT = 20  # Seconds; longer than any other fault keeps a host from sending.
DEATHS = 4
DEATHS_APART = 3  # Seconds.


@contextlib.contextmanager
def replay_killed(sender: Process) -> Iterator[None]:
    running = sender.child.poll() is None
    sender.kill()
    yield
    if running:
        sender.start()


@contextlib.contextmanager
def collector_killed(rig: Rig, collector: Process) -> Iterator[None]:
    _kill(rig, collector, "unclean_end")
    yield
    collector.start()
    _await_streams(rig, collector)


@contextlib.contextmanager
def replaced(rig: Rig, collector: Process) -> Iterator[None]:
    """As in a pod: the next collector has an empty spool."""
    _kill(rig, collector, "replaced")
    shutil.rmtree(collector.data)
    collector.start()
    yield
    _await_streams(rig, collector)


@contextlib.contextmanager
def doubled(rig: Rig, collector: Process) -> Iterator[None]:
    """A second collector, under another host name, on the process that this one traces."""
    _await_streams(rig, collector)
    threads = Path(f"/proc/{collector.child.pid}/task").glob("*/children")
    (traced,) = (pid for children in threads for pid in children.read_text().split())
    double = rig.collector(f"double-{len(rig.clients)}", f"--pid={traced}")
    yield
    rig.wait_for("a second collector to be refused", lambda: double.child.poll() is not None)
    rig.history.add("double", host=double.name, code=double.child.returncode)


@contextlib.contextmanager
def dying(rig: Rig) -> Iterator[None]:
    """New hosts join, and die for good one after another. Their timers must run side by side."""
    doomed = [rig.collector(f"real-brief-{len(rig.clients)}", *TRAFFIC) for _ in range(DEATHS)]
    for collector in doomed:
        _await_streams(rig, collector)
    for collector in doomed:
        rig.wait(DEATHS_APART)
        _kill(rig, collector, "silent")
        died = time.time_ns()
    yield
    await_seal(rig, died)
    rig.history.add("given_up", host=doomed[-1].name, died=died)


def _kill(rig: Rig, collector: Process, state: str) -> None:
    """`state` is how its stream should end."""
    rig.killed_streams |= dict.fromkeys(_await_streams(rig, collector), collector.name)
    collector.kill()
    rig.history.add("ended", host=collector.name, state=state, killed=True)


def _await_streams(rig: Rig, collector: Process) -> set[str]:
    return rig.wait_for(
        f"a stream of {collector.name}",
        lambda: _open_streams(rig, collector) - rig.killed_streams.keys(),
    )


@contextlib.contextmanager
def retired(rig: Rig, collector: Process) -> Iterator[None]:
    with _frozen(rig, collector):
        rig.history.add("ended", host=collector.name, state="retired")
        command = [STITCH, "retire", f"--cluster={rig.address}", "--wait=90", collector.name]
        if subprocess.run(command, capture_output=True).returncode != 0:
            raise TimeoutError(f"{collector.name} to be retired")
        yield


@contextlib.contextmanager
def silent(rig: Rig, collector: Process) -> Iterator[None]:
    """It must hold up the seal until the limit, less the time since its last batch."""
    with _frozen(rig, collector):
        since = time.time_ns()
        time.sleep(SILENCE_LIMIT - 3)
        rig.history.add("frozen", who=collector.name, since=since)
        rig.history.add("ended", host=collector.name, state="silent")
        yield


@contextlib.contextmanager
def _frozen(rig: Rig, collector: Process) -> Iterator[None]:
    """Its application goes on, so that it comes back with late events and with a loss."""
    collector.child.send_signal(signal.SIGSTOP)
    rig.wait(0.1)
    yield
    collector.child.send_signal(signal.SIGCONT)
    rig.wait_for(f"{collector.name} to come back", lambda: _open_streams(rig, collector))


def _open_streams(rig: Rig, collector: Process) -> set[str]:
    status = ask(rig, "node-0", "status")
    rows = [row for row in status["hosts"] if row["state"] == "open"] if status else []
    return {row["stream"] for row in rows if row["host"] == collector.name}
