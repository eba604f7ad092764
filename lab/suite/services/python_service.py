"""A middle tier in Python.

`model`: thread or fork (per connection), prefork (workers that accept, answer once and close) or
pool (a poller hands readable connections to `workers` threads).
`reply`: plain, pause, peek (the request is peeked at first), large or sendfile. The last two
have many sizes, or the one in `size`.
`child`: a command to run per request. `tls`: a file with a key and certificate.
`trouble`: a report thread calls into C for long (gil), holds a lock (lock), takes every pooled
connection (connections) or makes calls of its own (poll); or rare requests hold the lock (request).
"""

import json
import os
import queue
import select
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from lab.grade.truth import NO_REQUEST, Json
from lab.suite.services.python_backends import Pool, Request, split_address


class Service:
    def __init__(self, config: Json) -> None:
        self.config = config
        self.truth = os.open(config["truth"], os.O_WRONLY | os.O_APPEND)
        self.stages = [[Pool(backend) for backend in stage] for stage in config["stages"]]
        self.rates = threading.Lock()
        self.helpers = ThreadPoolExecutor(8)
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
        request = Request.parse(head)
        self.work(request)
        closing = self.config.get("model") == "prefork" or b"close" in head
        rest = self.begin_reply(connection, request, closing)
        request.log(request.hop, self.config["host"], peer, start, tid=threading.get_native_id())
        connection.sendall(rest)
        self.write_truth(request)
        return not closing

    def work(self, request: Request) -> None:
        if "child" in self.config:
            subprocess.run(self.config["child"], input=b"payment\n", stdout=subprocess.PIPE)
        with self.rates:
            if self.config["trouble"] == "request" and request.id % 150 == 0 and self.in_trouble():
                time.sleep(self.config["trouble_ms"] / 1000)
        for first, *others in self.stages:
            calls = [self.helpers.submit(pool.call, request) for pool in others]
            first.call(request)
            for call in calls:
                call.result()

    def begin_reply(self, connection: socket.socket, request: Request, closing: bool) -> bytes:
        """Sends all but the last part of the reply, which it returns."""
        size = 1 << request.id % 23 if self.reply in ("large", "sendfile") else 0
        size = self.config.get("size", size)
        close = "Connection: close\r\n" * closing
        head = f"HTTP/1.1 200 OK\r\n{close}Content-Length: {size + 3}\r\n\r\n".encode()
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

    def in_trouble(self) -> bool:
        return os.path.exists(self.config["trouble_file"])

    def make_trouble(self) -> None:
        Path("/proc/thread-self/comm").write_text("report")
        trouble, milliseconds = self.config["trouble"], self.config["trouble_ms"]
        pool = self.stages[0][0]
        while True:
            time.sleep(0.005 if trouble == "poll" else 0.25)
            if not self.in_trouble():
                continue
            if trouble == "gil":
                sum(range(milliseconds * 60_000))
            elif trouble == "poll":
                request = Request(NO_REQUEST, 0, 0)
                pool.call(request)
                self.write_truth(request)
            elif trouble == "lock":
                with self.rates:
                    time.sleep(milliseconds / 1000)
            elif trouble == "connections":
                with ExitStack() as borrowed:
                    for _ in range(pool.backend["pool"]):
                        borrowed.enter_context(pool.borrow())
                    time.sleep(milliseconds / 1000)

    def write_truth(self, request: Request) -> None:
        os.write(self.truth, "".join(json.dumps(line) + "\n" for line in request.lines).encode())


def listen(address: str) -> socket.socket:
    if address.startswith("/"):
        return socket.create_server(address, family=socket.AF_UNIX)
    dual = address.startswith("[")
    family = socket.AF_INET6 if dual else socket.AF_INET
    listener = socket.create_server(
        split_address(address), family=family, dualstack_ipv6=dual, backlog=4096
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
    os.setpgid(0, 0)
    for _ in range(service.config.get("workers", 4)):
        if os.fork() == 0:
            own = Service(service.config)
            while True:
                own.serve(*listener.accept())
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.sigwait([signal.SIGTERM])
    os.killpg(0, signal.SIGTERM)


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


def main() -> None:
    service = Service(json.loads(sys.argv[1]))
    if service.config["trouble"]:
        threading.Thread(target=service.make_trouble, daemon=True).start()
    models = {
        "thread": serve_with_threads,
        "fork": serve_with_forks,
        "prefork": serve_preforked,
        "pool": serve_with_pool,
    }
    models[service.config.get("model", "thread")](service, listen(service.config["listen"]))


if __name__ == "__main__":
    main()
