"""The Python service's pooled clients, which log the hops of servers that log nothing.

A back end may have `transaction` (several exchanges per call), `reconnect` (a connection per call),
`in_parts` (two writes per call), `slow_while` (a file: some queries sleep), `tls`, `timeout_ms`
(after which the call is tried again on another connection), `commands` (for Redis, in which {id} is
the request's), `closes` (MariaDB is told to close a statement after each, with no reply),
and `behind` (it is a pooler in front of that host).
"""

import itertools
import os
import queue
import random
import socket
import ssl
import time
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Iterator

import psycopg2  # type: ignore[import]
import pymysql  # type: ignore[import]

from lab.grade.truth import Json

HOP_BASE = 16


@dataclass
class Request:
    id: int
    hop: int
    account: int
    lines: list[Json] = field(default_factory=list)
    _places: Iterator[int] = field(default_factory=lambda: itertools.count(1))

    @staticmethod
    def parse(head: bytes) -> "Request":
        numbers = [int(word) for word in head.split()[1].split(b"/")[2:5]]
        return Request(numbers[0], numbers[1], numbers[2])

    def next_hop(self) -> int:
        return self.hop * HOP_BASE + next(self._places)

    def next_call(self) -> str:
        path = f"/commit/{self.id}/{self.next_hop()}/{self.account}"
        padding = "x" * random.randint(1, 200)  # Or its size would tell which request made it.
        return f"GET {path} HTTP/1.1\r\nHost: lab\r\nPadding: {padding}\r\n\r\n"

    def log(self, hop: int, host: str, client: Any, start: int, **more: object) -> None:
        """`client` is a socket's address."""
        self.lines.append(
            {
                "type": "hop",
                "request": self.id,
                "hop": hop,
                "parent": (hop // HOP_BASE if hop == self.hop else self.hop) or None,
                "host": host,
                "client": f"{client[0]}:{client[1]}" if isinstance(client, tuple) else None,
                "start_mono_ns": start,
                "end_mono_ns": time.monotonic_ns(),
                **more,
            }
        )


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def connect_database(backend: Json) -> Any:
    host, port = split_address(backend["address"])
    if backend["kind"] == "mariadb":
        return pymysql.connect(host=host, port=port, user="lab", database="lab", autocommit=True)
    database = psycopg2.connect(host=host, port=port, user="lab", dbname="postgres")
    database.autocommit = True
    return database


class Connection:
    def __init__(self, backend: Json, request: Request) -> None:
        self.backend = backend
        start = time.monotonic_ns()
        if backend["kind"] in ("postgres", "mariadb"):
            self.database = connect_database(backend)
            owner = self.database if backend["kind"] == "postgres" else self.database._sock
            with socket.fromfd(owner.fileno(), socket.AF_INET, socket.SOCK_STREAM) as copy:
                self.local = copy.getsockname()
        else:
            self.socket = self._open()
            self.local = self.socket.getsockname()
        if "host" in backend:
            request.log(request.next_hop(), backend["host"], self.local, start, optional=True)

    def _open(self) -> socket.socket:
        plain = socket.create_connection(split_address(self.backend["address"]))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not self.backend.get("tls"):
            return plain
        context = ssl.create_default_context(cafile=self.backend["tls"])
        return context.wrap_socket(plain, server_hostname="lab")

    def call(self, request: Request) -> None:
        kind, account = self.backend["kind"], request.account
        if kind == "http":
            message = request.next_call()
            if self.backend.get("in_parts"):
                self.socket.sendall(message[:20].encode())
                time.sleep(0.001)
                message = message[20:]
            return self._exchange(message, b"ok\n")
        statements = {
            "redis": [f"INCR account:{account}\r\n"],
            "memcached": [f"get account:{account}\r\n"],
        }.get(kind, [f"update accounts set balance = balance + 1 where id = {account}"])
        if "commands" in self.backend:
            statements = [f"{line.format(id=request.id)}\r\n" for line in self.backend["commands"]]
        if request.id % 20 == 0 and os.path.exists(self.backend.get("slow_while", "")):
            statements = ["select pg_sleep(0.03)"]
        if self.backend.get("transaction"):
            select = f"select balance from accounts where id = {account}"
            statements = ["begin", select, *statements, "commit"]
        if "behind" in self.backend:
            return self._call_through_pooler(request, statements[0])
        for statement in statements:
            start = time.monotonic_ns()
            if kind in ("redis", "memcached"):
                self._exchange(statement, b"\r\n")
            else:
                self.database.cursor().execute(f"{statement} /* request {request.id} */")
            request.log(request.next_hop(), self.backend["host"], self.local, start)
        if self.backend.get("closes"):
            self.database._execute_command(pymysql.constants.COMMAND.COM_STMT_CLOSE, bytes(4))

    def _call_through_pooler(self, request: Request, statement: str) -> None:
        cursor, hop, start = self.database.cursor(), request.next_hop(), time.monotonic_ns()
        clocks = (f"extract(epoch from {name}_timestamp())" for name in ("statement", "clock"))
        cursor.execute(f"{statement} returning inet_client_port(), {', '.join(clocks)}")
        port, *times = cursor.fetchone()
        request.log(hop, self.backend["host"], self.local, start)
        # Others have the connection before and after, so the database says when this one had it.
        offset = time.monotonic_ns() - time.time_ns()
        start, end = (int(seconds * 10**9) + offset for seconds in times)
        client = "127.0.0.1", port
        host = self.backend["behind"]
        request.log(hop * HOP_BASE + 1, host, client, start, parent=hop, end_mono_ns=end)

    def _exchange(self, message: str, ending: bytes) -> None:
        self.socket.sendall(message.encode())
        reply = b""
        while not reply.endswith(ending):
            part = self.socket.recv(65536)
            if not part:
                raise ConnectionError("the back end closed the connection")
            reply = reply[-len(ending) :] + part

    def close(self) -> None:
        (self.database if hasattr(self, "database") else self.socket).close()


class Pool:
    def __init__(self, backend: Json) -> None:
        self.backend = backend
        self.idle: queue.Queue[Connection] = queue.Queue()
        for _ in range(0 if backend.get("reconnect") else backend["pool"]):
            self.idle.put(Connection(backend, Request(0, 0, 0)))

    def call(self, request: Request) -> None:
        if "timeout_ms" in self.backend:
            try:
                with self._once(request) as connection:
                    connection.socket.settimeout(self.backend["timeout_ms"] / 1000)
                    return connection.call(request)
            except TimeoutError:
                pass
        with self._once(request) if self.backend.get("reconnect") else self.borrow() as connection:
            connection.call(request)

    @contextmanager
    def borrow(self) -> Iterator[Connection]:
        connection = self.idle.get()
        yield connection
        self.idle.put(connection)

    @contextmanager
    def _once(self, request: Request) -> Iterator[Connection]:
        connection = Connection(self.backend, request)
        try:
            yield connection
        finally:
            start = time.monotonic_ns()
            connection.close()
            if "host" in self.backend:  # Databases are told goodbye, which may arrive later.
                hop, end = request.next_hop(), time.monotonic_ns() + 10**9
                host, local = self.backend["host"], connection.local
                request.log(hop, host, local, start, optional=True, end_mono_ns=end)
