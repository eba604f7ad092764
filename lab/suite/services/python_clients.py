"""Clients whose callers wait while another thread does some of the I/O.

A back end's `client` names one.
"""

import asyncio
import socket
import threading
import time
from collections import deque
from concurrent.futures import Future
from importlib import import_module

from lab.grade.truth import Json
from lab.suite.services.python_backends import Request, split_address


class Pipeline:
    """Callers write to one connection to Redis, and a thread of its own reads the answers."""

    def __init__(self, backend: Json) -> None:
        self.host = backend["host"]
        self.socket = socket.create_connection(split_address(backend["address"]))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.writing = threading.Lock()
        self.waiting: deque[Future[bytes]] = deque()
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        for line in self.socket.makefile("rb"):
            self.waiting.popleft().set_result(line)

    def call(self, request: Request) -> None:
        answer: Future[bytes] = Future()
        with self.writing:
            start = time.monotonic_ns()
            self.waiting.append(answer)
            self.socket.sendall(f"INCR account:{request.account}\r\n".encode())
        answer.result()
        request.log(request.next_hop(), self.host, self.socket.getsockname(), start, pipelined=True)


class Loop:
    """An event loop on a thread of its own makes every call, over HTTP."""

    def __init__(self, backend: Json) -> None:
        self.address = split_address(backend["address"])
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def call(self, request: Request) -> None:
        asyncio.run_coroutine_threadsafe(self._call(request), self.loop).result()

    async def _call(self, request: Request) -> None:
        ends = self.idle.pop() if self.idle else await asyncio.open_connection(*self.address)
        ends[1].write(request.next_call().encode())
        await ends[0].readuntil(b"ok\n")
        self.idle.append(ends)


class Grpc:
    def __init__(self, backend: Json) -> None:
        options = [("grpc.enable_http_proxy", 0)]
        self.channel = import_module("grpc").insecure_channel(f"ipv4:{backend['address']}", options)
        self.method = self.channel.unary_unary("/lab/pay")

    def call(self, request: Request) -> None:
        self.method(request.next_call().encode())


CLIENTS = {"pipeline": Pipeline, "loop": Loop, "grpc": Grpc}
