"""Whether a missing callee was traced goes by its address alone, which is wrong both ways.

1. nginx times out on a stalled, traced gunicorn behind a Unix socket: `external`, and `complete`.
2. A call to an untraced 127.0.0.1:6379 is `unknown` and incomplete if another host traces its own.
CONTROL=1: gunicorn listens on TCP, and the other host's Redis on another port.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import CONTROL, DIR, LIVE, verdict, write

APP = """
import socket, time
def app(environ, start):
    if environ["PATH_INFO"] == "/stall":
        time.sleep(4)
    if environ["PATH_INFO"] == "/cache":
        with socket.create_connection(("127.0.0.1", 6379)) as link:
            link.sendall(b"*3\\r\\n$5\\r\\nBLPOP\\r\\n$1\\r\\na\\r\\n$4\\r\\n0.02\\r\\n")
            link.recv(99)
    start("200 OK", [("Content-Length", "0")])
    return []
"""
TIMES = 10


def test(rig):
    if LIVE:
        write("shop.py", APP)
        address = "127.0.0.1:8002" if CONTROL else f"unix:{DIR}/shop.sock"
        rig.plain(
            "own-redis", ["redis-server", "--port", "6379", "--save", "", "--hz", "500"], 6379
        )
        rig.host("shop", [sys.executable, "-m", "gunicorn", "-b", address, "shop:app"])
        rig.host(
            "edge",
            rig.nginx(
                "edge",
                (
                    f"server {{ listen 127.0.0.1:8001; location / {{ proxy_pass http://{address}; "
                    "proxy_read_timeout 1s; } }"
                ),
            ),
            8001,
        )
        port = 6380 if CONTROL else 6379
        rig.host(
            "elsewhere",
            [
                "unshare",
                "--net",
                "sh",
                "-c",
                (
                    f"ip link set lo up; redis-server --port {port} --save '' &"
                    f" sleep 1; redis-cli -p {port} -r 100 -i 0.2 get a"
                ),
            ],
        )
        time.sleep(2)
        for _ in range(TIMES):
            assert get(8001, "/cache")[0] == 200
        with ThreadPoolExecutor(TIMES + 1) as clients:
            clients.submit(get, 8001, "/stall")
            time.sleep(0.1)
            assert all(
                reply[0] == 504
                for reply in clients.map(lambda _: get(8001, "/behind"), range(TIMES))
            )
        time.sleep(3.5)
    found = [r for r in rig.requests() if r["hops"][0]["tier"] == "edge"]
    behind, cache = (
        [r for r in found if r["endpoint"] == name] for name in ("GET /behind", "GET /cache")
    )
    assert len(behind) == len(cache) == TIMES
    print(draw(behind[-1]), draw(cache[-1]), sep="\n")
    hidden = sum(not r["doubts"] and r["blame"][0]["kind"] == "external" for r in behind)
    doubted = sum(bool(r["doubts"]) for r in cache)
    return (
        hidden + doubted > 0,
        (
            f"{hidden} of {TIMES} time-outs on a traced server are external and complete; "
            f"{doubted} of {TIMES} calls to an untraced one are unknown and incomplete"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
