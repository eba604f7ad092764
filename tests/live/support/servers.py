"""Small servers and clients for the scripts of this folder."""

import os
import re
import socket
import threading
from contextlib import suppress

HOST = os.environ.get("KNOWN_HOST", "")
_mine = threading.local()


def incident():
    return os.path.exists("incident")


def connect(port):
    link = socket.create_connection(("127.0.0.1", port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def _kept_link(port):
    links = _mine.__dict__.setdefault("links", {})
    if port not in links:
        links[port] = connect(port)
    return links[port]


def send_get(link, path):
    link.sendall(f"GET {path} HTTP/1.1\r\nHost: case\r\n\r\n".encode())


def is_whole(reply):
    head, gap, body = reply.partition(b"\r\n\r\n")
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return bool(gap) and len(body) >= (int(length[1]) if length else 0)


def get(port, path="/"):
    """One call on this thread's kept connection. Returns the status."""
    link, reply = _kept_link(port), b""
    send_get(link, path)
    while not is_whole(reply):
        if not (more := link.recv(1 << 16)):
            raise ConnectionError
        reply += more
    return int(reply[9:12])


def redis(port, *words):
    """One command with a short answer, on this thread's kept connection."""
    link = _kept_link(port)
    parts = "".join(f"${len(str(word))}\r\n{word}\r\n" for word in words)
    link.sendall(f"*{len(words)}\r\n{parts}".encode())
    return link.recv(1 << 16)


def serve(port, handler):
    """A thread for each connection. handler(path) gives a status, or None for 200."""

    def talk(link):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with link, suppress(OSError):
            while request := link.recv(4096):
                status = handler(request.split()[1].decode()) or 200
                link.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 3\r\n\r\nok\n" % status)

    listener = socket.create_server(("127.0.0.1", port), backlog=4096)
    while True:
        threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()
