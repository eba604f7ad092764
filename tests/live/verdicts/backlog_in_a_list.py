"""Requests put a job in a Redis list and wait for its result. Slower jobs leave a backlog there.

The worker is the cause. CONTROL=1: requests are so few that no job waits for another.
"""

import itertools
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import incident, redis
from tests.live.support.verdicts import run

NUMBERS = itertools.count()


def worker():
    while True:
        job = redis(24001, "BLPOP", "jobs", 0).split()[-1].decode()
        time.sleep(0.04 if incident() else 0.002)
        redis(24001, "RPUSH", job, "done")


def web(path):
    job = f"job-{next(NUMBERS)}"
    redis(24001, "RPUSH", "jobs", job)
    redis(24001, "BLPOP", job, 0)


def main(case):
    case.redis("queue-1", 24001)
    case.service("worker-1", None, worker)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/": 5 if CONTROL else 30})
    case.judge("worker-1 takes 40 ms a job, was 2", lambda cause: cause["tier"] == "worker")


run(main)
