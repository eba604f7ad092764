"""Clients that read long final lists: page by page from any stitcher, or slowly over HTTP."""

import contextlib
import http.client
import random
import threading
import zlib
from collections.abc import Iterator
from functools import partial
from urllib.parse import urlencode

from lab.rig.members import Member
from lab.rig.network import host_and_port
from lab.witness import wire
from lab.witness.history import WINDOW, digest
from lab.witness.readers import ask, span
from lab.witness.stage import Stage

HOARDERS = 200
FORGOTTEN = 11  # Seconds after which no stitcher still has the rest of a page's window.
ATTEMPTS = 200  # For one page.


def keep_listing(stage: Stage, seed: int, start: int, done: threading.Event) -> None:
    """Asks only about what every stitcher has called final."""
    dice = random.Random(f"{seed} lists")
    sealed = dict.fromkeys(stage.http, start)
    while not done.wait(1):
        for node in sealed:
            sealed[node] = max(sealed[node], _seal(stage, node))
        if (end := min(sealed.values())) > start:
            period = (dice.randrange(start, end, WINDOW), end)
            slower_than = dice.choice([0, 0, dice.randrange(10**5, 2 * 10**7, 2) + 1])
            if dice.random() < 0.7:
                page_through(stage, dice, period, slower_than, done)
            else:
                _Stream(stage, dice.choice(list(stage.http)), period, slower_than).finish()


def page_through(
    stage: Stage,
    dice: random.Random,
    period: tuple[int, int],
    slower_than: int,
    hurry: threading.Event,
) -> None:
    """Until `hurry` is set, it now and then rests between two pages."""
    question = {name: value.encode() for name, value in _question(period, slower_than).items()}
    addresses = {node.name: host_and_port(node.listen) for node in stage.nodes}
    nodes: list[str] = []
    lines: list[int] = []
    node, failures = dice.choice(list(addresses)), 0
    while failures < ATTEMPTS:
        page = wire.ask_page(addresses[node], stage.tls("reader"), question)
        if page.status == wire.UNAVAILABLE:
            node, failures = dice.choice(list(addresses)), failures + 1
            hurry.wait(0.2)
            continue
        nodes.append(node)
        lines += map(zlib.crc32, page.lines.splitlines())
        if page.status != wire.OK or not page.bookmark:
            _record(stage, nodes, period, slower_than, lines, page.error.decode())
            return
        question["after"], failures = page.bookmark, 0
        node = dice.choice([node, dice.choice(list(addresses))])
        hurry.wait(FORGOTTEN if dice.random() < 0.01 else dice.uniform(0, 0.2))


@contextlib.contextmanager
def hoarding(stage: Stage, node: Member, start: int) -> Iterator[None]:
    """Many ask one stitcher for all that is final, and do not read. A few do in the end."""
    end = start + stage.wait_for("a final window", lambda: max(0, _seal(stage, node.name) - start))
    streams = [_Stream(stage, node.name, (start, end), 0) for _ in range(HOARDERS)]
    stage.wait(5)  # For the answers to pile up.
    yield
    for stream in streams[2:]:
        stream.connection.close()
    for stream in streams[:2]:
        stream.finish()


class _Stream:
    def __init__(self, stage: Stage, node: str, period: tuple[int, int], slower_than: int) -> None:
        self._record = partial(_record, stage, [node], period, slower_than, error="")
        self.connection = http.client.HTTPConnection(stage.http[node], timeout=10)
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


def _seal(stage: Stage, node: str) -> int:
    status = ask(stage, node, "status")
    return status and status["final_before_ns"] or 0


def _question(period: tuple[int, int], slower_than: int) -> dict[str, str]:
    return {"range": span(*period)} | ({"slower_than": f"{slower_than}ns"} if slower_than else {})


def _record(
    stage: Stage,
    nodes: list[str],
    period: tuple[int, int],
    slower_than: int,
    lines: list[int],
    error: str,
) -> None:
    answer = {"lines": len(lines), "digest": digest(lines), "error": error}
    call = {"node": nodes[-1], "pages": nodes, "period": period, "slower_than": slower_than}
    stage.history.add("list", answer=answer, **call)
