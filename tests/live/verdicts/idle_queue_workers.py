"""Calm: workers wait for jobs with BLPOP.

Fewer jobs come, so they wait longer. Nobody's request is slower.
"""

import threading
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import redis
from tests.live.support.verdicts import run


def worker():
    def loop():
        while True:
            redis(24001, "BLPOP", "jobs", 5)
            time.sleep(0.002)

    for _ in range(3):
        threading.Thread(target=loop, daemon=True).start()
    loop()


def web(path):
    time.sleep(0.002)
    if path == "/order":
        redis(24001, "RPUSH", "jobs", "x")


def main(case):
    case.redis("queue-1", 24001)
    case.service("worker-1", None, worker)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/page": 100, "/order": 60 if t < 0 or CONTROL else 6})
    case.judge(
        "nothing is slower: the workers only have less to do",
        least=0,
        whole=lambda answer: not answer["causes"] or answer["rise_ns"] <= 2e7,
    )


run(main)
