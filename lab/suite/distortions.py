"""Real recordings, rewritten as hosts with bad clocks or lost events would have made them."""

import shutil
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable

from lab.grade.truth import append_lines, read_lines
from lab.rig.programs import STITCH_LAB, flags
from lab.suite import machine, payments
from lab.suite.run import CALM_SECONDS, Run
from lab.suite.scenario import Purpose, Shape, scenario

TRUE_CLOCKS = "true-clocks"  # A folder in which a run keeps its recordings as they were.
MILLISECOND = 10**6
skewed = scenario(Purpose.INCIDENT, Shape.PROXY)


def _distort(recording: Path, **distortion: int) -> None:
    original = recording.rename(recording.with_suffix(".original"))
    subprocess.run([STITCH_LAB, "distort", original, recording, *flags(**distortion)], check=True)
    original.unlink()


def _warp_truth(path: Path, shift_ns: int, drift_ppm: int) -> None:
    lines = read_lines(path)
    for line in lines:
        for name in line.keys() & {"start_mono_ns", "end_mono_ns"}:
            line[name] += shift_ns + round(line[name] * drift_ppm / 1e6)
    path.unlink()
    append_lines(path, lines)


def _tiers_with_incident(run: Run) -> list[str]:
    culprit = f"ledger-{run.random.randint(1, 2)}"
    return payments.tiers(run, {culprit: dict(incident="hold", holder_does="sleep")})


def _with_bad_clocks(run: Run, wall_error: Callable[[str], int]) -> None:
    """Every host's monotonic clock gets an origin of its own, and drifts by 200 ppm."""

    def rewrite() -> None:
        (run.folder / TRUE_CLOCKS).mkdir()
        for recording in sorted(run.folder.glob("*.stitch")):
            shutil.copy(recording, run.folder / TRUE_CLOCKS)
            shift, drift = run.random.randrange(10**13), run.random.choice([-200, 200])
            error = wall_error(recording.stem)
            _distort(recording, shift_ns=shift, drift_ppm=drift, wall_error_ns=error)
            _warp_truth(recording.with_suffix(".truth.jsonl"), shift, drift)

    run.callback(rewrite)
    run.load_through_incident(*_tiers_with_incident(run))


def _apart(run: Run, milliseconds: int) -> None:
    half = milliseconds * MILLISECOND // 2
    _with_bad_clocks(run, lambda host: half if "1" in host else -half)


@skewed
def clocks_5_ms_apart(run: Run) -> None:
    _apart(run, 5)


@skewed
def clocks_500_ms_apart(run: Run) -> None:
    _apart(run, 500)


@skewed
def clock_5_s_off(run: Run) -> None:
    error = run.random.choice([-5000, 5000]) * MILLISECOND
    _with_bad_clocks(run, lambda host: error * (host == "order-1"))


@skewed
def wall_clock_steps(run: Run) -> None:
    """Here the collectors themselves see their clocks step, just as the incident begins."""
    steps = {"order-1": 3, "ledger-2": -3}
    for host in steps:
        machine.set_wall_clock(run, host, 0)
    gateways = _tiers_with_incident(run)
    for host, seconds in steps.items():
        threading.Timer(CALM_SECONDS, machine.set_wall_clock, (run, host, seconds)).start()
    run.load_through_incident(*gateways)


@scenario(Purpose.PATTERN, Shape.LOSS)
def lost_events(run: Run) -> None:
    """Each host loses 50 ms, at a time of its own."""

    def cut() -> None:
        for number, recording in enumerate(sorted(run.folder.glob("*.stitch"))):
            when = start + (number + 1) * 500 * MILLISECOND
            _distort(recording, cut_at_ns=when, cut_ns=50 * MILLISECOND)

    run.callback(cut)
    gateways = payments.tiers(run)
    start = time.monotonic_ns()
    run.load(*gateways, rate=1000)
