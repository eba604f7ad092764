"""A slow client's time is dropped if the server closes the socket, and is the server's own if it
polls to write.

CONTROL=1: nginx keeps the connection open, and gunicorn, whose writes block, serves the large file.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, median, ms
from tests.live.support.script import CONTROL, LIVE, verdict, write

APP = """
body = bytes(24_000_000)
def app(environ, start):
    start("200 OK", [("Content-Length", str(len(body)))])
    return [body]
"""
TIMES = 3


def download(port, path, size, header):
    """Reads evenly for 3 s, through a small window. Returns milliseconds."""
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        link.connect(("127.0.0.1", port))
        began, got = time.monotonic(), 0
        link.sendall(f"GET {path} HTTP/1.1\r\nHost: test\r\n{header}\r\n".encode())
        while got < size:
            got += len(link.recv(65536))
            time.sleep(max(0, began + 3 * got / size - time.monotonic()))
        return 1000 * (time.monotonic() - began)


def test(rig):
    if LIVE:
        write("small", "x" * 1_000_000)
        write("large", "x" * 24_000_000)
        rig.host(
            "nginx",
            rig.nginx("nginx", "server { listen 127.0.0.1:8001; root .; sendfile on; }"),
            8001,
        )
        write("files.py", APP)
        rig.host(
            "gunicorn",
            [sys.executable, "-m", "gunicorn", "-b", "127.0.0.1:8002", "files:app"],
            8002,
        )
        time.sleep(1)
        with ThreadPoolExecutor(2) as clients:
            for _ in range(TIMES):
                small = clients.submit(
                    download, 8001, "/small", 1_000_000, "" if CONTROL else "Connection: close\r\n"
                )
                large = clients.submit(
                    download, 8002 if CONTROL else 8001, "/large", 24_000_000, ""
                )
                assert 2900 < small.result() < 3300 and 2900 < large.result() < 3300
    found = rig.requests()
    small, large = (
        [r for r in found if r["endpoint"] == name] for name in ("GET /small", "GET /large")
    )
    assert len(small) == len(large) == TIMES
    print(draw(small[-1]), draw(large[-1]), sep="\n")
    own = 100 - 100 * sum(r["tiers"].get("network", 0) for r in large) / sum(
        r["latency_ns"] for r in large
    )
    return (
        median(map(ms, small)) < 2500 or own > 20,
        (
            f"downloads of 3 s: the small one is listed as {median(map(ms, small)):.1f} ms; "
            f"{own:.0f}% of the large one is blamed on the server"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
