"""Hosts that are silent until the cluster has stored windows without them."""

import contextlib
import random
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence

from lab.rig.programs import STITCH
from lab.witness.exports import Exporter
from lab.witness.history import SECOND
from lab.witness.progress import await_seal
from lab.witness.stage import Client, Stage


class Absences:
    def __init__(
        self,
        stage: Stage,
        dice: random.Random,
        senders: Sequence[Client],
        exporter: Exporter,
        start: int,
    ) -> None:
        """Each host has a sender of its own."""
        self._stage, self._dice, self._senders, self._exporter = stage, dice, senders, exporter
        self._start = start
        self._absent: list[Client] = []

    @contextlib.contextmanager
    def absent(self) -> Iterator[None]:
        """Its block begins once a request from after the freeze has been exported."""
        await_seal(self._stage, self._start + 2 * SECOND)  # Until then, origins may be unknown.
        sender = self._dice.choice([one for one in self._senders if one not in self._absent])
        others = [one for one in self._senders if one is not sender and one not in self._absent]
        self._absent.append(sender)
        sender.signal(signal.SIGSTOP)
        self._stage.wait(0.1)
        since = time.time_ns()

        def exported() -> bool:
            return self._exporter.newest > since + SECOND

        def over() -> bool:
            return not sender.alive() or not any(one.alive() for one in others)

        with contextlib.suppress(TimeoutError):
            self._stage.wait_for("an export", lambda: exported() or over())
        if exported() or not over():
            self._stage.history.add("passed", who=sender.name, since=since, exported=exported())
        yield
        if sender in self._absent:
            self._absent.remove(sender)
            if sender.alive():
                self._stage.history.add("frozen", who=sender.name, since=since)
        sender.signal(signal.SIGCONT)

    @contextlib.contextmanager
    def returned(self) -> Iterator[None]:
        """Its block begins while the host sends its backlog, or its supplement is stored."""
        with self.absent():
            self._stage.wait(2)
        time.sleep(self._dice.choice([0.05, 0.2, 0.5, 1]))
        yield

    @contextlib.contextmanager
    def retired(self) -> Iterator[None]:
        """Of the host that went last."""
        sender = self._absent.pop()
        host = sender.name.removeprefix("sender-")
        if sender.alive():
            self._stage.history.add("ended", host=host, state="retired")
            command = [STITCH, "retire", f"--cluster={self._stage.address}", "--wait=90", host]
            if subprocess.run(command, capture_output=True).returncode != 0:
                raise TimeoutError(f"{host} to be retired")
        yield
