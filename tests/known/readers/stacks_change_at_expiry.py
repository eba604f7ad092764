"""Graphs expire under a flame graph of final time, which must stay the same."""

import time

from tests.live.support.world import CONTROL, SECOND, World, aligned, span, until, verdict

w = World(3, etcds=1, flags=["--keep-graphs=" + ("1h" if CONTROL else "30s")])
start = aligned(time.time_ns())
w.fleet(
    "f", 6, 90, "--rate", 20000, "--shape", "real", "--incident-from", 0.13, "--incident-to", 0.2
)
w.final_past(start + 22 * SECOND)
path = f"stacks?range={span(start + 12 * SECOND, start + 19 * SECOND)}"


def answer():
    return w.ask(0, path)[1:]


first = answer()[0]
until(lambda: answer()[0] != first, 65, 1)
verdict(
    answer()[0] == first,
    "the same answer",
    f"{'the same' if answer()[0] == first else 'another'}, with the note {answer()[1]}",
)
