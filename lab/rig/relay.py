"""TCP relays in front of the members, which can hold back or break off any one direction."""

import contextlib
import random
import socket
import struct
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]
CLIENT = "client"
_BREAK_CHANCE = 0.05  # For each read on a flaky link.


class Links:
    def __init__(self, owner_of: Callable[[int], str]) -> None:
        """`owner_of` names whoever has the socket with that inode."""
        self.cut: set[tuple[str, str]] = set()  # (from, to)
        self.held: set[tuple[str, str]] = set()  # Those of them on which bytes have waited.
        self.flaky: set[tuple[str, str]] = set()  # Their connections break in mid-message.
        self.uncallable: set[str] = set()  # Their own calls, and the answers to those, still pass.
        self._owner_of = owner_of

    def relay(self, name: str, front: Address, back: Address) -> None:
        listener = socket.create_server(front)

        def accept() -> None:
            while True:
                _detach(self._serve, listener.accept()[0], name, back)

        _detach(accept)

    def _serve(self, near: socket.socket, name: str, back: Address) -> None:
        with near, contextlib.suppress(OSError), socket.create_connection(back) as far:
            caller = self._owner_of(_peer_inode(near))
            answers = _detach(self._pump, far, near, (name, caller), name)
            self._pump(near, far, (caller, name), name)
            answers.join()

    def _pump(
        self, source: socket.socket, sink: socket.socket, link: tuple[str, str], callee: str
    ) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self._wait_for(link, callee)
                if link in self.flaky and random.random() < _BREAK_CHANCE:
                    sink.sendall(data[: random.randrange(len(data))])
                    source.shutdown(socket.SHUT_RDWR)
                    break
                sink.sendall(data)
        self._wait_for(link, callee)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _wait_for(self, link: tuple[str, str], callee: str) -> None:
        while link in self.cut or callee in self.uncallable:
            self.held.add(link)
            time.sleep(0.05)


def _peer_inode(near: socket.socket) -> int:
    """Of a loopback connection's other end, by sock_diag(7). /proc/net/tcp is too slow."""
    netlink_sock_diag, by_family, request, any_state, no_cookie = 4, 20, 1, 2**32 - 1, 2**64 - 1
    ips, ports = zip(near.getpeername(), near.getsockname())
    body = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, any_state)
    body += struct.pack("!HH16s16s4xQ", *ports, *map(socket.inet_aton, ips), no_cookie)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, netlink_sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(body), by_family, request) + body)
        reply = kernel.recv(1024)
    if struct.unpack_from("=H", reply, 4) != (by_family,):
        raise ConnectionResetError
    return int(struct.unpack_from("=I", reply, 84)[0])


def _detach(work: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread
