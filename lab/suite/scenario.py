"""The register of scenarios."""

from dataclasses import dataclass
from enum import Enum
from typing import Callable

from lab.suite.run import Run

Script = Callable[[Run], None]


class Shape(Enum):
    """The hardest kind of server in a scenario, which decides the target for its graphs."""

    BLOCKING = "blocking threads and pools"
    PROXY = "event-loop proxies"
    NODE = "Node.js, asyncio and gevent"
    GO = "goroutines"
    STREAMS = "HTTP/2 and pipelining outside Go"
    SCHEDULER = "other schedulers, clients' own loops and io_uring"
    PLANS = "work that parts from its request"
    LOSS = "hosts that lose events"


class Purpose(Enum):
    PATTERN = "pattern"  # Only its graphs count.
    INCIDENT = "incident"
    CALM = "calm"


@dataclass(frozen=True)
class Scenario:
    script: Script
    purpose: Purpose
    shape: Shape
    runs: int  # For each seed.
    overlap: int  # At its peak, one connection must have so many exchanges open.


SCENARIOS: dict[str, Scenario] = {}


def scenario(
    purpose: Purpose, shape: Shape, runs: int = 1, overlap: int = 0
) -> Callable[[Script], Script]:
    def register(script: Script) -> Script:
        SCENARIOS[script.__name__] = Scenario(script, purpose, shape, runs, overlap)
        return script

    return register
