"""Faults that end a sender or its stream. Each undoes itself when its block ends."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator

from lab.cluster import STITCH
from lab.witness.readers import ask
from lab.witness.rig import Process, Rig

SILENCE_LIMIT = 20  # Seconds; longer than any other fault keeps a host from sending.


@contextlib.contextmanager
def replay_killed(sender: Process) -> Iterator[None]:
    running = sender.child.poll() is None
    sender.kill()
    yield
    if running:
        sender.start()


@contextlib.contextmanager
def collector_killed(rig: Rig, collector: Process) -> Iterator[None]:
    def new_streams() -> set[str]:
        return _open_streams(rig, collector) - rig.killed_streams

    rig.killed_streams |= rig.wait_for("a collector's stream", new_streams)
    collector.kill()
    rig.history.add("ended", host=collector.name, state="unclean_end")
    yield
    collector.start()
    rig.wait_for("the next collector's stream", new_streams)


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
