"""Clients that read long final lists: page by page from any stitcher, or slowly over HTTP."""

import contextlib
import http.client
import random
import threading
import zlib
from collections.abc import Iterator
from functools import partial
from urllib.parse import urlencode

from lab.witness import wire
from lab.witness.history import WINDOW, digest
from lab.witness.readers import ask, span
from lab.witness.rig import Process, Rig

HOARDERS = 200
FORGOTTEN = 11  # Seconds after which no stitcher still has the rest of a page's window.
ATTEMPTS = 200  # For one page.


def keep_listing(rig: Rig, seed: int, start: int, done: threading.Event) -> None:
    """Asks only about what every stitcher has called final."""
    dice = random.Random(f"{seed} lists")
    sealed = dict.fromkeys(rig.http, start)
    while not done.wait(1):
        for node in sealed:
            sealed[node] = max(sealed[node], _seal(rig, node))
        if (end := min(sealed.values())) > start:
            period = (dice.randrange(start, end, WINDOW), end)
            slower_than = dice.choice([0, 0, dice.randrange(10**5, 2 * 10**7, 2) + 1])
            if dice.random() < 0.7:
                page_through(rig, dice, period, slower_than, done)
            else:
                _Stream(rig, dice.choice(list(rig.http)), period, slower_than).finish()


def page_through(
    rig: Rig, dice: random.Random, period: tuple[int, int], slower_than: int, hurry: threading.Event
) -> None:
    """Until `hurry` is set, it now and then rests between two pages."""
    question = {name: value.encode() for name, value in _question(period, slower_than).items()}
    nodes: list[str] = []
    lines: list[int] = []
    node, failures = dice.choice(list(rig.ports)), 0
    while failures < ATTEMPTS:
        page = wire.ask_page((rig.ip, rig.ports[node]), rig.tls("reader"), question)
        if page.status == wire.UNAVAILABLE:
            node, failures = dice.choice(list(rig.ports)), failures + 1
            hurry.wait(0.2)
            continue
        nodes.append(node)
        lines += map(zlib.crc32, page.lines.splitlines())
        if page.status != wire.OK or not page.bookmark:
            _record(rig, nodes, period, slower_than, lines, page.error.decode())
            return
        question["after"], failures = page.bookmark, 0
        node = dice.choice([node, dice.choice(list(rig.ports))])
        hurry.wait(FORGOTTEN if dice.random() < 0.01 else dice.uniform(0, 0.2))


@contextlib.contextmanager
def hoarding(rig: Rig, node: Process, start: int) -> Iterator[None]:
    """Many ask one stitcher for all that is final, and do not read. A few do in the end."""
    end = start + rig.wait_for("a final window", lambda: max(0, _seal(rig, node.name) - start))
    streams = [_Stream(rig, node.name, (start, end), 0) for _ in range(HOARDERS)]
    rig.wait(5)  # For the answers to pile up.
    yield
    for stream in streams[2:]:
        stream.connection.close()
    for stream in streams[:2]:
        stream.finish()


class _Stream:
    def __init__(self, rig: Rig, node: str, period: tuple[int, int], slower_than: int) -> None:
        self._record = partial(_record, rig, [node], period, slower_than, error="")
        self.connection = http.client.HTTPConnection(rig.ip, rig.http[node], timeout=10)
        with contextlib.suppress(OSError):
            query = urlencode(_question(period, slower_than))
            self.connection.request("GET", f"/api/v1/requests?{query}")

    def finish(self) -> None:
        """A list that fails midway must end without its last chunk, and is then not recorded."""
        if not self.connection.sock:
            return
        with contextlib.closing(self.connection):
            with contextlib.suppress(OSError, http.client.HTTPException):
                reply = self.connection.getresponse()
                if reply.status == 200:
                    self._record([zlib.crc32(line) for line in reply.read().splitlines()])


def _seal(rig: Rig, node: str) -> int:
    status = ask(rig, node, "status")
    return status and status["final_before_ns"] or 0


def _question(period: tuple[int, int], slower_than: int) -> dict[str, str]:
    return {"range": span(*period)} | ({"slower_than": f"{slower_than}ns"} if slower_than else {})


def _record(
    rig: Rig,
    nodes: list[str],
    period: tuple[int, int],
    slower_than: int,
    lines: list[int],
    error: str,
) -> None:
    answer = {"lines": len(lines), "digest": digest(lines), "error": error}
    call = {"node": nodes[-1], "pages": nodes, "period": period, "slower_than": slower_than}
    rig.history.add("list", answer=answer, **call)
