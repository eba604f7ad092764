"""Redis holds writes for 3 s.

Meanwhile new connections come, and it spends some 20 ms in accept as its descriptor table grows.
"""

import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import connect, redis
from tests.live.support.verdicts import run


def web(path):
    redis(24001, "INCR", "n")


def main(case):
    case.redis("store-1", 24001)
    if CONTROL:  # The table has grown already.
        links = [connect(24001) for _ in range(480)]
        time.sleep(0.5)
        for link in links:
            link.close()
    case.service("web-1", 24000, web)
    case.drive(
        24000, lambda t: {"/": 100}, act=lambda: redis(24001, "CLIENT", "PAUSE", 3000, "WRITE")
    )
    case.judge(
        "store-1 puts writes aside for 3 s, and is idle in epoll_wait nearly all that time",
        right=lambda cause: cause["host"] == "store-1"
        and not cause.get("reason")
        and "accept" not in cause["text"].lower(),
        phrases=False,
    )


run(main)
