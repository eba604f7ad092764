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
    UNSPLIT = "goroutines, pipelining, HTTP/2, io_uring and lost events"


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


SCENARIOS: dict[str, Scenario] = {}


def scenario(purpose: Purpose, shape: Shape, runs: int = 1) -> Callable[[Script], Script]:
    def register(script: Script) -> Script:
        SCENARIOS[script.__name__] = Scenario(script, purpose, shape, runs)
        return script

    return register
