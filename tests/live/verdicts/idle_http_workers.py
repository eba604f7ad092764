"""Calm: workers poll over HTTP for jobs. Fewer jobs come, so they wait longer.

CONTROL=1: as many come as before.
"""

import queue
import threading
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get
from tests.live.support.verdicts import run

JOBS = queue.Queue()


def broker(path):
    if path == "/next":
        JOBS.get()
    else:
        JOBS.put(path)


def worker():
    def loop():
        while True:
            get(24001, "/next")
            time.sleep(0.002)

    for _ in range(3):
        threading.Thread(target=loop, daemon=True).start()
    loop()


def web(path):
    time.sleep(0.002)
    if path == "/order":
        get(24001, "/add")


def main(case):
    case.service("queue-1", 24001, broker)
    case.service("worker-1", None, worker)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/page": 100, "/order": 60 if t < 0 or CONTROL else 6})
    case.judge(
        "nothing is slower: the workers only have less to do",
        least=0,
        whole=lambda answer: not answer["causes"] or answer["rise_ns"] <= 5e7,
    )


run(main)
