"""nginx buffers uploads, as by default.

Its clients begin to send their bodies 60 ms after the headers. The back end takes 20 ms, as ever.
"""

import random
import threading
import time

from tests.live.support.load import Sample
from tests.live.support.script import CONTROL
from tests.live.support.servers import connect, incident
from tests.live.support.verdicts import run, says


def store(path):
    time.sleep(0.02 + (0.06 if CONTROL and incident() else 0))


def main(case):
    case.service("store-1", 24001, store)
    case.nginx(
        "edge-1",
        24000,
        (
            "upstream s { server 127.0.0.1:24001; keepalive 8; } server { listen 127.0.0.1:24000;"
            " location / { proxy_pass http://s; } }"
        ),
    )

    def client():
        with connect(24000) as link:
            for _ in range(1000):
                began = time.time()
                link.sendall(b"POST /upload HTTP/1.1\r\nHost: case\r\nContent-Length: 2000\r\n\r\n")
                time.sleep(0.06 if incident() and not CONTROL else 0)
                link.sendall(b"x" * 2000)
                link.recv(4096)
                case.load.samples.append(Sample(began, time.time() - began, "/upload", 200))
                time.sleep(max(0, began + random.uniform(0.09, 0.13) - time.time()))

    for _ in range(8):
        threading.Thread(target=client, daemon=True).start()
    case.drive(24000, lambda t: {})
    if CONTROL:
        case.judge("store-1 sleeps", right=lambda cause: cause["host"] == "store-1")
    case.judge(
        (
            "nginx, which has one thread, waits for its clients' bytes; store-1 (port 24001) is not"
            " asked until they have come"
        ),
        right=lambda cause: cause["host"] == "edge-1"
        and not says(cause, "another thread", ":24001", "store"),
    )


run(main)
