"""Redis's logins, pings and goodbyes count as requests, and after CLIENT REPLY no command does.

CONTROL=1: only the GETs.
"""

import socket
import time

from tests.live.support.graphs import Rig
from tests.live.support.script import CONTROL, LIVE, keep, kept, verdict

TIMES = 20


def command(link, text, answered=True):
    words = text.split()
    link.sendall(
        "".join([f"*{len(words)}\r\n", *(f"${len(word)}\r\n{word}\r\n" for word in words)]).encode()
    )
    assert not answered or not link.recv(65536).startswith(b"-")


def test(rig):
    if LIVE:
        rig.host(
            "redis",
            [
                "redis-server",
                "--port",
                "6379",
                "--save",
                "",
                *([] if CONTROL else ["--requirepass", "x"]),
            ],
            6379,
        )
        for _ in range(TIMES):
            with socket.create_connection(("127.0.0.1", 6379)) as link:
                for text in ["GET a"] if CONTROL else ["AUTH x", "PING", "GET a", "QUIT"]:
                    command(link, text)
        link = socket.create_connection(("127.0.0.1", 6379))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        port = link.getsockname()[1]
        if not CONTROL:
            command(link, "AUTH x")
            command(link, "CLIENT REPLY SKIP", False)
            command(link, "SET a 1", False)
        time.sleep(0.5)
        since = time.monotonic_ns()
        for _ in range(TIMES):
            command(link, "GET a")
            time.sleep(0.1)
        keep([port, since])
    port, since = kept()
    hops = [r["hops"][0] for r in rig.requests()]
    first = sum(not hop["client"].endswith(f":{port}") for hop in hops)
    later = sum(hop["start_mono_ns"] > since - 1e6 for hop in hops)
    return (first, later) != (
        TIMES,
        TIMES,
    ), f"{TIMES} connections with one GET give {first} requests; {TIMES} later GETs give {later}"


broken, figure = test(Rig())
verdict(not broken, figure)
