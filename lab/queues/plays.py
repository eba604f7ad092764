"""What happens to an estate. Each play is for any shape."""

import time
from collections.abc import Callable
from pathlib import Path

from lab.queues.estate import SHAPES, Estate
from lab.suite.run import Run


def warm_up(estate: Estate) -> None:
    estate.order()
    estate.drain()


def steady(estate: Estate) -> None:
    """Idle workers, and then a burst that keeps them all busy."""
    warm_up(estate)
    estate.load(10, 2, 0.02)
    estate.load(100, 0.4, 0.06)
    estate.drain()
    time.sleep(2.5)


def death(estate: Estate) -> None:
    """The worker is killed at the end of one job. Nothing else is in its hands."""
    warm_up(estate)
    estate.load(10, 1, 0.02)
    estate.drain()
    estate.order(fatal=True)
    time.sleep(4)
    estate.load(10, 1, 0.02)
    time.sleep(1.5)


def in_traces(estate: Estate) -> None:
    """The shop's clients have traces of their own, of which every other is sampled."""
    warm_up(estate)
    for number in range(1, 9):
        estate.headers = {"traceparent": f"00-{number:032x}-{number:016x}-0{number % 2}"}
        estate.order()
        estate.drain()
    time.sleep(2.5)


def calm(estate: Estate) -> None:
    warm_up(estate)
    estate.load(10, 8, 0.1)


def long_jobs(estate: Estate) -> None:
    calm(estate)
    for _ in range(3):
        estate.order(seconds=9)
    estate.load(10, 12, 0.1)


def recovery(estate: Estate) -> None:
    """A backlog that ends."""
    calm(estate)
    for _ in range(3):
        estate.order(seconds=6)
    estate.load(10, 14, 0.02)


def other_queue(estate: Estate) -> None:
    """Only workers by hand on a list take from a second one."""
    calm(estate)
    for _ in range(3):
        estate.order(seconds=9, queue="reports")
    estate.load(10, 12, 0.1)


def slow_bank(estate: Estate) -> None:
    calm(estate)
    estate.load(10, 10, 0.7)


def flood(estate: Estate) -> None:
    calm(estate)
    estate.load(70, 6, 0.1, "/orders/import")


def fewer_workers(estate: Estate) -> None:
    warm_up(estate)
    estate.load(16, 8, 0.1)
    for collector in estate.workers[1:] or estate.workers:
        estate.kill(collector)
    estate.load(16, 8, 0.1)


PLAYS: dict[str, Callable[[Estate], None]] = {
    play.__name__: play
    for play in (steady, death, calm, long_jobs, other_queue, slow_bank, flood, fewer_workers)
} | {"in_traces": in_traces, "recovery": recovery}


def record(folder: Path, shape: str, play: str, traced_broker: bool = False) -> None:
    with Run(folder, 0) as run:
        if PLAYS[play] is in_traces:
            run.collector_flags = ["--name-routes"]  # Or no trace id leaves its host.
        PLAYS[play](Estate(run, SHAPES[shape], traced_broker))
