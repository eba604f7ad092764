"""A middle tier in Python.

`model`: thread or fork (per connection), prefork (workers that accept, answer once and close) or
pool (a poller hands readable connections to `workers` threads).
`reply`: plain, pause, peek (the request is peeked at first), nagle (in trouble, some come in two
parts with Nagle's algorithm on), large or sendfile. The last two have many sizes, or `size`.
`afterwards`: back ends to call once the reply is sent.
`bystander`: a process of that name spins on the one CPU that the service then has.
`backlog`: of its listener.
`tls`: a file with a key and certificate. More settings are in python_work.py.
"""

import json
import os
import queue
import select
import signal
import socket
import ssl
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from lab.grade.truth import Json
from lab.suite.services.python_backends import Pool, Request, split_address
from lab.suite.services.python_work import performer, write_truth


class Service:
    def __init__(self, config: Json) -> None:
        self.config = config
        self.afterwards = [Pool(backend) for backend in config.get("afterwards", [])]
        self.perform = performer(config)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        if "tls" in config:
            self.tls.load_cert_chain(config["tls"])
        self.reply = config.get("reply", "plain")
        self.file = tempfile.TemporaryFile()
        self.file.truncate(1 << 26)

    def serve(self, connection: socket.socket, peer: Any) -> None:
        if "tls" in self.config:
            connection = self.tls.wrap_socket(connection, server_side=True)
        with connection, suppress(ConnectionError, ssl.SSLEOFError):
            while self.answer(connection, peer):
                pass

    def answer(self, connection: socket.socket, peer: Any) -> bool:
        """Serves one request. Returns whether another may follow."""
        if self.reply == "peek":
            connection.recv(16, socket.MSG_PEEK)
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            if not (part := connection.recv(4096)):
                return False
            head += part
        start = time.monotonic_ns()
        request = self.perform(Request.parse(head))
        closing = self.config.get("model") == "prefork" or b"close" in head
        rest = self.begin_reply(connection, request, closing)
        request.log(request.hop, self.config["host"], peer, start, tid=threading.get_native_id())
        connection.sendall(rest)
        logged = len(request.lines)
        for pool in self.afterwards:
            pool.call(request)
        for line in request.lines[logged:]:
            line["optional"] = True
        write_truth(self.config, request)
        return not closing

    def begin_reply(self, connection: socket.socket, request: Request, closing: bool) -> bytes:
        """Sends all but the last part of the reply, which it returns."""
        size = 1 << request.id % 23 if self.reply in ("large", "sendfile") else 0
        size = self.config.get("size", size)
        close = "Connection: close\r\n" * closing
        head = f"HTTP/1.1 200 OK\r\n{close}Content-Length: {size + 3}\r\n\r\n".encode()
        if self.reply == "nagle":
            parted = request.id % 10 == 0 and os.path.exists(self.config["trouble_file"])
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, not parted)
            connection.sendall(head * parted)
            return head * (not parted) + b"ok\n"
        if self.reply in ("plain", "peek"):
            return head + b"ok\n"
        connection.sendall(head)
        if self.reply == "pause":
            time.sleep(0.3 if request.id % 100 == 0 else 0.003)
        elif self.reply == "sendfile":
            os.sendfile(connection.fileno(), self.file.fileno(), 0, size)
        else:
            connection.settimeout(60)  # So the socket does not block, and writes come up short.
            connection.sendall(bytes(size))
        return b"ok\n"


def listen(address: str, backlog: int) -> socket.socket:
    if address.startswith("/"):
        return socket.create_server(address, family=socket.AF_UNIX)
    dual = address.startswith("[")
    family = socket.AF_INET6 if dual else socket.AF_INET
    listener = socket.create_server(
        split_address(address), family=family, dualstack_ipv6=dual, backlog=backlog
    )
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


def serve_with_threads(service: Service, listener: socket.socket) -> None:
    while True:
        threading.Thread(target=service.serve, args=listener.accept(), daemon=True).start()


def serve_with_forks(service: Service, listener: socket.socket) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while True:
        connection, peer = listener.accept()
        if os.fork() == 0:
            service.serve(connection, peer)
            os._exit(0)
        connection.close()


def serve_preforked(service: Service, listener: socket.socket) -> None:
    for _ in range(service.config.get("workers", 4)):
        if os.fork() == 0:
            own = Service(service.config)
            while True:
                own.serve(*listener.accept())
    signal.pause()


def serve_with_pool(service: Service, listener: socket.socket) -> None:
    poller, once = select.epoll(), select.EPOLLIN | select.EPOLLONESHOT
    connections: dict[int, tuple[socket.socket, Any]] = {}
    readable: queue.SimpleQueue[int] = queue.SimpleQueue()

    def work() -> None:
        while fd := readable.get():
            if service.answer(*connections[fd]):
                poller.modify(fd, once)
            else:
                connections.pop(fd)[0].close()

    for _ in range(service.config.get("workers", 8)):
        threading.Thread(target=work, daemon=True).start()
    poller.register(listener, select.EPOLLIN)
    while True:
        for fd, _ in poller.poll():
            if fd == listener.fileno():
                connection, peer = listener.accept()
                connections[connection.fileno()] = connection, peer
                poller.register(connection, once)
            else:
                readable.put(fd)


def start_bystander() -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    if os.fork() == 0:
        Path("/proc/self/comm").write_text("bystander")
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            pass


def _end_all(*_: object) -> None:
    time.sleep(0.5)  # The last requests are logged after their replies.
    os.killpg(0, signal.SIGKILL)


def main() -> None:
    os.setpgid(0, 0)
    signal.signal(signal.SIGTERM, _end_all)
    config = json.loads(sys.argv[1])
    if config.get("bystander"):
        start_bystander()
    service = Service(config)
    models = {
        "thread": serve_with_threads,
        "fork": serve_with_forks,
        "prefork": serve_preforked,
        "pool": serve_with_pool,
    }
    models[service.config.get("model", "thread")](
        service, listen(config["listen"], config.get("backlog", 4096))
    )


main()
