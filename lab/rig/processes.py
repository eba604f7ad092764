"""Starting and ending processes that run beside their caller."""

import os
import signal
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lab.rig.programs import words
from lab.rig.usage import Process
from lab.rig.waiting import wait_until

Child = subprocess.Popen[bytes]


def spawn(
    command: Iterable[object], log: Path, output: Path | None = None, **options: Any
) -> Child:
    """It appends to `log`, unless its standard output has a file of its own."""
    options.setdefault("stdin", subprocess.DEVNULL)
    with log.open("ab") as errors, (output or log).open("ab") as printed:
        return subprocess.Popen(words(command), stdout=printed, stderr=errors, **options)


def stop(child: Child, seconds: float = 60) -> None:
    """Asks it to end. If it does not, kills it and raises TimeoutExpired."""
    child.terminate()
    try:
        child.wait(seconds)
    finally:
        child.kill()


@contextmanager
def running(command: Iterable[object], **options: Any) -> Iterator[subprocess.Popen[str]]:
    """Leaving the block kills the process."""
    with subprocess.Popen(words(command), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Daemon(Process):
    """A command that is started, signalled, and started again.

    Its log lies beside its folder `data`. `pid` adopts one that runs already. `options` are those
    of `spawn`; with `start_new_session`, signals reach its descendants too.
    """

    def __init__(self, data: Path, command: list[str], pid: int = 0, **options: Any) -> None:
        super().__init__(pid)
        self.name = data.name
        self.data = data
        self.log = Path(f"{data}.log")
        self.command = command
        self.options = options
        self._adopted = self.born()
        self._child: Child | None = None

    @property
    def child(self) -> Child:
        assert self._child, f"{self.name} was not started here"
        return self._child

    def start(self, *flags: str) -> None:
        self._child = spawn([*self.command, *flags], self.log, **self.options)
        self.pid = self._child.pid

    def alive(self) -> bool:
        if self._child:
            return self._child.poll() is None
        return bool(self._adopted) and self.born() == self._adopted

    def signal(self, number: int) -> None:
        if self.alive():
            send = os.killpg if self.options.get("start_new_session") else os.kill
            send(self.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self._child:
            self._child.wait()
        wait_until(lambda: not self.alive(), f"{self.name} to end")
