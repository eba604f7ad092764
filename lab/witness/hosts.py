"""Faults that end a sender or its stream. Each undoes itself when its block ends."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from lab.rig.programs import STITCH
from lab.witness.progress import await_seal
from lab.witness.readers import ask
from lab.witness.stage import TRAFFIC, Client, Stage

SILENCE_LIMIT = 20  # Seconds; longer than any other fault keeps a host from sending.
DEATHS = 4
DEATHS_APART = 3  # Seconds.


@contextlib.contextmanager
def replay_killed(sender: Client) -> Iterator[None]:
    running = sender.alive()
    sender.kill()
    yield
    if running:
        sender.start()


@contextlib.contextmanager
def collector_killed(stage: Stage, collector: Client) -> Iterator[None]:
    _kill(stage, collector, "unclean_end")
    yield
    collector.start()
    _await_streams(stage, collector)


@contextlib.contextmanager
def replaced(stage: Stage, collector: Client) -> Iterator[None]:
    """As in a pod: the next collector has an empty spool."""
    _kill(stage, collector, "replaced")
    shutil.rmtree(collector.data)
    collector.start()
    yield
    _await_streams(stage, collector)


@contextlib.contextmanager
def doubled(stage: Stage, collector: Client) -> Iterator[None]:
    """A second collector, under another host name, on the process that this one traces."""
    _await_streams(stage, collector)
    (traced,) = stage.wait_for("the traced program", lambda: _traffic_of(collector))
    double = stage.collector(f"double-{len(stage.clients)}", f"--pid={traced}")
    yield
    stage.wait_for("a second collector to be refused", lambda: not double.alive())
    stage.history.add("double", host=double.name, code=double.child.returncode)


@contextlib.contextmanager
def dying(stage: Stage) -> Iterator[None]:
    """New hosts join, and die for good one after another. Their timers must run side by side."""
    doomed = [stage.collector(f"real-brief-{len(stage.clients)}", *TRAFFIC) for _ in range(DEATHS)]
    for collector in doomed:
        _await_streams(stage, collector)
    for collector in doomed:
        stage.wait(DEATHS_APART)
        _kill(stage, collector, "silent")
        died = time.time_ns()
    yield
    await_seal(stage, died)
    stage.history.add("given_up", host=doomed[-1].name, died=died)


def _traffic_of(collector: Client) -> list[int]:
    """A collector has children of its own too."""
    found = []
    for pid in collector.children():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] == list(TRAFFIC[1:]):
                found.append(pid)
    return found


def _kill(stage: Stage, collector: Client, state: str) -> None:
    """`state` is how its stream should end."""
    stage.killed_streams |= dict.fromkeys(_await_streams(stage, collector), collector.name)
    collector.kill()
    stage.history.add("ended", host=collector.name, state=state, killed=True)


def _await_streams(stage: Stage, collector: Client) -> set[str]:
    return stage.wait_for(
        f"a stream of {collector.name}",
        lambda: _open_streams(stage, collector) - stage.killed_streams.keys(),
    )


@contextlib.contextmanager
def retired(stage: Stage, collector: Client) -> Iterator[None]:
    with _frozen(stage, collector):
        stage.history.add("ended", host=collector.name, state="retired")
        command = [STITCH, "retire", f"--cluster={stage.address}", "--wait=90", collector.name]
        if subprocess.run(command, capture_output=True).returncode != 0:
            raise TimeoutError(f"{collector.name} to be retired")
        yield


@contextlib.contextmanager
def silent(stage: Stage, collector: Client) -> Iterator[None]:
    """It must hold up the seal until the limit, less the time since its last batch."""
    with _frozen(stage, collector):
        since = time.time_ns()
        time.sleep(SILENCE_LIMIT - 3)
        stage.history.add("frozen", who=collector.name, since=since)
        stage.history.add("ended", host=collector.name, state="silent")
        yield


@contextlib.contextmanager
def _frozen(stage: Stage, collector: Client) -> Iterator[None]:
    """Its application goes on, so that it comes back with late events and with a loss."""
    collector.child.send_signal(signal.SIGSTOP)
    stage.wait(0.1)
    yield
    collector.child.send_signal(signal.SIGCONT)
    stage.wait_for(f"{collector.name} to come back", lambda: _open_streams(stage, collector))


def _open_streams(stage: Stage, collector: Client) -> set[str]:
    status = ask(stage, "node-0", "status")
    rows = [row for row in status["hosts"] if row["state"] == "open"] if status else []
    return {row["stream"] for row in rows if row["host"] == collector.name}
