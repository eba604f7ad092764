"""What the Python service does for a request, and who does it.

`hand_to`: `workers` threads, processes behind pipes or socketpairs, or a process_pool.
`child`: a shell command to run per request. It reads a call to the next tier from its input.
`trouble`: a report thread calls into C for long (gil), holds a lock (lock), takes every pooled
connection (connections) or makes calls of its own (poll); or rare requests hold the lock (request)
or repeat their call many times (chatter).
`chore`: one of python_chores.py, done for each request.
"""

import json
import multiprocessing
import os
import queue
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Callable

from lab.grade.truth import NO_REQUEST, Json
from lab.suite.services.python_backends import Pool, Request
from lab.suite.services.python_chores import CHORES
from lab.suite.services.python_clients import CLIENTS

Perform = Callable[[Request], Request]  # Returns the request with the hops that it logged.


def write_truth(config: Json, request: Request) -> None:
    """In one write, since threads and processes share the file."""
    with open(config["truth"], "ab", buffering=0) as file:
        file.write("".join(json.dumps(line) + "\n" for line in request.lines).encode())


class Reply:
    """Sends its head early if it is told to, and logs the request's hop as it ends."""

    def __init__(
        self, config: Json, request: Request, peer: object, send: Callable[[bytes], None]
    ) -> None:
        self.config, self.request, self.peer, self.send = config, request, peer, send
        self.start = time.monotonic_ns()
        self.head = b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n"

    def begin(self) -> None:
        self.send(self.head)
        self.head = b""

    def end(self) -> None:
        self.request.log(self.request.hop, self.config["host"], self.peer, self.start)
        try:
            self.send(self.head + b"ok\n")
        finally:
            write_truth(self.config, self.request)


def _connect(backend: Json) -> Any:
    return CLIENTS[backend["client"]](backend) if "client" in backend else Pool(backend)


class Work:
    def __init__(self, config: Json) -> None:
        self.config = config
        self.stages = [[_connect(backend) for backend in stage] for stage in config["stages"]]
        self.rates = threading.Lock()
        self.chore = CHORES[config["chore"]](config) if "chore" in config else lambda _: None
        self.helpers = ThreadPoolExecutor(8)
        if config["trouble"]:
            threading.Thread(target=self._make_trouble, daemon=True).start()

    def __call__(self, request: Request) -> Request:
        if "child" in self.config:
            call = request.next_call().encode()
            subprocess.run(["bash", "-c", self.config["child"]], input=call, stdout=subprocess.PIPE)
        self.chore(request.id)
        with self.rates:
            if self.config["trouble"] == "request" and request.id % 150 == 0 and self._in_trouble():
                time.sleep(self.config["trouble_ms"] / 1000)
        if self.config["trouble"] == "chatter" and request.id % 20 == 0 and self._in_trouble():
            for _ in range(14):
                self.stages[0][0].call(request)
        for first, *others in self.stages:
            calls = [self.helpers.submit(pool.call, request) for pool in others]
            first.call(request)
            for future in calls:
                future.result()
        return request

    def _in_trouble(self) -> bool:
        return os.path.exists(self.config["trouble_file"])

    def _make_trouble(self) -> None:
        Path("/proc/thread-self/comm").write_text("report")
        trouble, milliseconds = self.config["trouble"], self.config["trouble_ms"]
        pool = self.stages[0][0]
        while True:
            time.sleep(0.005 if trouble == "poll" else 0.25)
            if not self._in_trouble():
                continue
            if trouble == "gil":
                sum(range(milliseconds * 60_000))
            elif trouble == "poll":
                request = Request(NO_REQUEST, 0, 0)
                pool.call(request)
                write_truth(self.config, request)
            elif trouble == "lock":
                with self.rates:
                    time.sleep(milliseconds / 1000)
            elif trouble == "connections":
                with ExitStack() as borrowed:
                    for _ in range(pool.backend["pool"]):
                        borrowed.enter_context(pool.borrow())
                    time.sleep(milliseconds / 1000)


_work_of_this_process: list[Work] = []


def _perform(request: Request) -> Request:
    return _work_of_this_process[0](request)


def _serve_pipe(config: Json, requests: Connection, replies: Connection) -> None:
    work = Work(config)
    while True:
        replies.send(work(requests.recv()))


def _behind_pipes(config: Json, workers: int, duplex: bool) -> Perform:
    idle: queue.SimpleQueue[tuple[Connection, Connection]] = queue.SimpleQueue()
    for _ in range(workers):
        their_input, output = multiprocessing.Pipe(duplex)
        own_input, their_output = (output, their_input) if duplex else multiprocessing.Pipe(False)
        arguments = config, their_input, their_output
        multiprocessing.Process(target=_serve_pipe, args=arguments).start()
        idle.put((output, own_input))

    def perform(request: Request) -> Request:
        ends = idle.get()
        ends[0].send(request)
        done: Request = ends[1].recv()
        idle.put(ends)
        return done

    return perform


def performer(config: Json) -> Perform:
    hand_to, workers = config.get("hand_to"), config.get("workers", 4)
    if hand_to in ("pipes", "socketpairs"):
        return _behind_pipes(config, workers, duplex=hand_to == "socketpairs")
    if hand_to == "process_pool":
        processes = ProcessPoolExecutor(
            workers, initializer=lambda: _work_of_this_process.append(Work(config))
        )
        processes.submit(int).result()  # Forks them before there is a socket to inherit.
        return lambda request: processes.submit(_perform, request).result()
    work, threads = Work(config), ThreadPoolExecutor(workers)
    if hand_to == "threads":
        return lambda request: threads.submit(work, request).result()
    return work
