"""Runs of ports that stay this process's own, also while nothing listens on them.

`stitch up` goes back to the ports that its folder was made with, and by itself takes the lowest
that are free. Another test's cluster would take them between two of its starts.
"""

import socket
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import cycle

_RUN = 300
_FIRSTS = range(32_300, 12_000, -_RUN)  # Between those of `up` and those of outgoing connections.
_reserved: dict[int, socket.socket] = {}
_lent: set[int] = set()
_lock = threading.Lock()


def _reserve(first: int) -> bool:
    """An abstract socket's name is a lock that ends with its holder."""
    with suppress(OSError), socket.socket(socket.AF_UNIX) as claim:
        claim.bind(f"\0stitch-lab-ports-{first}")
        _reserved[first] = claim.dup()
    return first in _reserved


def borrow_ports(first: int = 0) -> int:
    """Returns the first of a run, which with 0 is any that is not lent."""
    with _lock:
        first = first or next(one for one in _FIRSTS if one not in _lent and _reserve(one))
        _lent.add(first)
    return first


def return_ports(first: int) -> None:
    _lent.discard(first)


@cache
def single_ports() -> Iterator[int]:
    """Those of one run, in turn. The kernel might give a port that it chose to another process."""
    first = borrow_ports()
    return cycle(range(first, first + _RUN))
