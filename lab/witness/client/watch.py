"""Readers that follow a cluster while it is loaded. Results may expire, so they keep up with it."""

import random
import threading
import time
from collections.abc import Callable
from functools import partial

from lab.witness.client.load import KNOWN_HOST
from lab.witness.history import SECOND, WINDOW, Entry, History
from lab.witness.readers import ask, scrape

STRIDE = 2 * SECOND  # Of final results, read at once.
_OF_FINALS: dict[str, Entry] = {
    "windows": {},
    "entered": {"entry": "gateway"},
    "known": {"host": KNOWN_HOST},
}


class Watch:
    def __init__(self, http: list[str], history: History, seed: int, start: int, end: int) -> None:
        """The load runs from `start` to `end`."""
        self.history = history
        self.nodes = http
        self.http = dict(zip(http, http))
        self.read_before = start - SECOND  # Every final window before this has been recorded.
        self.sealed = self.read_before
        self._start, self._end = start, end
        self._dice = random.Random(seed)

    def readers(self, done: threading.Event) -> list[Callable[[], None]]:
        """Each needs a thread, so that a stitcher that hangs delays no other's answers."""

        def repeat(pause: float, step: Callable[[], None]) -> None:
            while not done.wait(pause):
                step()

        steps = [(0.1, self._read_on), (1.0, self._look_back), (3.0, self._ask_why)]
        for node in self.nodes:
            steps += [(0.4, partial(self._newest, node)), (1.0, partial(self._accounts, node))]
        return [partial(repeat, *step) for step in steps]

    def _newest(self, node: str) -> None:
        now = time.time_ns() // WINDOW * WINDOW
        if now < self._end + 10 * SECOND:
            ask(self, node, "windows", (now - 8 * SECOND, now + SECOND))

    def _accounts(self, node: str) -> None:
        status = ask(self, node, "status")
        self.sealed = max(self.sealed, status and status["final_before_ns"] or 0)
        edge = self.sealed // WINDOW * WINDOW
        ask(self, node, "windows", (edge - SECOND, edge + SECOND))
        ask(self, node, "audit")
        scrape(self, node)

    def _read_on(self) -> None:
        """Reads each window once it is final, and the known fleet's requests in it."""
        while (end := min(self.sealed, self.read_before + STRIDE)) > self.read_before:
            node, period = self._dice.choice(self.nodes), (self.read_before, end)
            status = ask(self, node, "status")
            if not status or (status["final_before_ns"] or 0) < end:
                return
            for question, narrowed in _OF_FINALS.items():
                if ask(self, node, question, period, **narrowed) is None:
                    return
            self.read_before = end

    def _look_back(self) -> None:
        """At an older window, final or not, through any stitcher."""
        now = min(time.time_ns(), self._end) // WINDOW * WINDOW
        if now <= self._start + 2 * SECOND:
            return
        node = self._dice.choice(self.nodes)
        at = self._dice.choice([now - 2 * SECOND, self._dice.randrange(self._start, now, WINDOW)])
        ask(self, node, "windows", (at - 2 * SECOND, at + 2 * SECOND))
        listed = ask(self, node, "known", (at, at + WINDOW), host=KNOWN_HOST)
        if listed and listed[0]["final"]:
            ask(self, node, "show", id=listed[0]["id"])
        ask(self, node, "slowest", (at, at + WINDOW), slowest=10)

    def _ask_why(self) -> None:
        """Of the last seconds, against the time before the incident."""
        calm = (
            self._start + SECOND,
            self._start + (self._end - self._start) // 8 // SECOND * SECOND,
        )
        recent = time.time_ns() // SECOND * SECOND - 3 * SECOND
        if calm[0] < calm[1] < recent - 10 * SECOND < self._end:
            ask(self, self._dice.choice(self.nodes), "why", (recent - 10 * SECOND, recent), calm)
