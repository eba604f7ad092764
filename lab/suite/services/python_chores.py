"""Small things that a service does for each request, and that turn slow during the trouble."""

import fcntl
import itertools
import mmap
import os
import socket
import sqlite3
import time
from contextlib import closing
from multiprocessing import Process
from pathlib import Path
from typing import Callable

from lab.grade.truth import Json

Chore = Callable[[int], object]  # Takes the request's number.


def _beside(config: Json, step: Callable[[], object]) -> None:
    """Another process on the host repeats `step`. In trouble it stalls now and then."""

    def repeat() -> None:
        while True:
            end = time.monotonic() + 0.25
            while time.monotonic() < end:
                step()
            time.sleep(os.path.exists(config["trouble_file"]) * config["trouble_ms"] / 1000)

    Process(target=repeat).start()


def log(config: Json) -> Chore:
    output, input = os.pipe()
    fcntl.fcntl(input, fcntl.F_SETPIPE_SZ, 4096)
    _beside(config, lambda: os.read(output, 4096))
    return lambda _: os.write(input, bytes(1000))


def lookup(config: Json) -> Chore:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 0))
    _beside(config, lambda: server.sendto(*server.recvfrom(512)))

    def ask(_: int) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(5)
            client.connect(server.getsockname())
            client.send(bytes(40))
            client.recv(512)

    return ask


def sqlite(config: Json) -> Chore:
    """A reader that finds the file locked sleeps and tries again."""
    path = Path(config["trouble_file"]).with_name("rates.sqlite")
    sqlite3.connect(path).execute("create table rates (rate)")

    def rewrite() -> None:
        time.sleep(0.25)
        if os.path.exists(config["trouble_file"]):
            with closing(sqlite3.connect(path)) as database:
                database.execute("begin exclusive")
                time.sleep(config["trouble_ms"] / 1000)

    def read(_: int) -> None:
        with closing(sqlite3.connect(path)) as database:
            database.execute("select * from rates")

    _beside(config | {"trouble_ms": 0}, rewrite)
    return read


def pages(config: Json) -> Chore:
    """One request in ten touches a page that is not in memory, with the interpreter's lock held."""
    with Path(config["trouble_file"]).with_name("index").open("w+b") as file:
        file.write(bytes(1024 * mmap.PAGESIZE))
        file.flush()
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        index = mmap.mmap(file.fileno(), 0)
    index.madvise(mmap.MADV_RANDOM)
    places = itertools.count(step=mmap.PAGESIZE)
    return lambda request: request % 10 == 0 and index[next(places)]


CHORES = {chore.__name__: chore for chore in (log, lookup, sqlite, pages)}
