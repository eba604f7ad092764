"""Follows the plans of lab/suite/plans.py with a thread for each connection, or a greenlet."""

import json
import queue
import random
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Callable

from lab.grade.truth import Json
from lab.suite.services.python_backends import Request, split_address
from lab.suite.services.python_work import Reply

CONFIG = json.loads(sys.argv[1])
STORE = split_address(CONFIG["stages"][0][0]["address"])
PATIENCE = CONFIG["patience_ms"] / 1000
idle: list[socket.socket] = []
jobs: "queue.Queue[Callable[[], None]]" = queue.Queue(64)
pool = ThreadPoolExecutor(32)


def call(request: Request, patience: float | None = None) -> bool:
    try:
        link = idle.pop()
    except IndexError:
        link = socket.create_connection(STORE)
    link.settimeout(patience)
    link.sendall(request.next_call().encode())
    try:
        link.recv(4096)
    except TimeoutError:
        link.close()
        return False
    idle.append(link)
    return True


def start(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def take(step: Json, request: Request, reply: Reply) -> None:
    def task() -> None:
        for inner in step["steps"]:
            take(inner, request, reply)

    acts: dict[str, Callable[[], object]] = {
        "call": lambda: call(request),
        "sleep": lambda: time.sleep(random.random() * CONFIG["sleep_ms"] / 1000),
        "cancel": lambda: call(request, PATIENCE),
        "retry": lambda: call(request, PATIENCE) or call(request),
        "head": reply.begin,
        "reply": reply.end,
        "start": lambda: start(task),
        "queue": lambda: jobs.put(task),
        "wait": lambda: wait([pool.submit(task)], PATIENCE),
    }
    acts[step["do"]]()


def serve(link: socket.socket, peer: object) -> None:
    with link, suppress(ConnectionError):
        while head := link.recv(4096):
            request = Request.parse(head)
            reply = Reply(CONFIG, request, peer, link.sendall)
            for step in CONFIG["plans"][request.id % len(CONFIG["plans"])]:
                take(step, request, reply)


def work() -> None:
    while True:
        jobs.get()()


listener = socket.create_server(split_address(CONFIG["listen"]))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
for _ in range(CONFIG["takers"]):
    start(work)
while True:
    start(serve, *listener.accept())
