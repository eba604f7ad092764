"""What every script shares. Each runs in namespaces and a working folder of its own.

A script ends in `verdict`. With CONTROL=1 most leave their bug's trigger out. With REPLAY=1 it
starts nothing, and judges the recordings and the facts that an earlier run kept: see lab/corpus.
"""

import ast
import os
import signal
import subprocess
import sys
import time
import traceback
from contextlib import suppress
from pathlib import Path

from lab.rig import processes
from lab.rig.network import listening
from lab.rig.programs import ROOT, STITCH, STITCH_LAB, run
from lab.rig.waiting import wait_until
from tests.live.support.outcome import BROKEN, HELD, RIG_FAILED

__all__ = ["ROOT", "STITCH", "listening", "run"]
LAB = STITCH_LAB
DIR = os.getcwd()
CONTROL = bool(os.environ.get("CONTROL"))
LIVE = not os.environ.get("REPLAY")

_began = time.monotonic()
_processes = []


def log(*words):
    print(f"{time.monotonic() - _began:6.1f}", *words, flush=True)


def spawn(command, name, **options):
    """Starts a process, which writes to NAME.out and NAME.log, and ends with the script."""
    files = Path(f"{name}.log"), Path(f"{name}.out")
    process = processes.spawn(command, *files, start_new_session=True, **options)
    process.name = name
    _processes.append(process)
    return process


def out(process):
    return Path(f"{process.name}.out").read_text()


def err(process):
    return Path(f"{process.name}.log").read_text()


def kill(process, number=signal.SIGKILL):
    """Signals the process and its children."""
    if process.poll() is None:
        os.killpg(process.pid, number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            process.wait()


def stop(children):
    """Asks them to end, the latest first."""
    for child in reversed(children):
        with suppress(subprocess.TimeoutExpired):
            processes.stop(child, 8)


def write(name, text):
    """A reader sees all of the text, or none."""
    Path(f"{name}.new").write_text(text)
    os.rename(f"{name}.new", name)
    return os.path.abspath(name)


def keep(facts):
    """Stores what the clients saw beside the recordings. It must be made of plain values."""
    Path("recordings/facts.txt").write_text(repr(facts))


def kept():
    return ast.literal_eval(Path("recordings/facts.txt").read_text())


def until(condition, seconds, what):
    return wait_until(condition, what, seconds)


def need(holds, why):
    """For what the script must have, if it is to show anything."""
    if not holds:
        raise RuntimeError(why)


def released(commit):
    """The program of an earlier release."""
    program = ROOT / "build/releases" / commit / "stitch"
    need(program.exists(), f"run `tools/build-release {commit}` first")
    return str(program)


def verdict(holds, figure):
    _end(HELD if holds else BROKEN, figure)


def _end(code, last_line):
    stop(_processes)
    print(last_line, flush=True)
    os._exit(code)  # Clients' threads may still wait for a reply.


def _rig_failed(kind, error, trace):
    for process in _processes:
        print(f"--- {process.name}\n{err(process)[-600:]}")
    traceback.print_exception(error, file=sys.stdout)
    _end(RIG_FAILED, f"{kind.__name__}: {error}".splitlines()[0])


sys.excepthook = _rig_failed
