"""The database is slow for 6 s and recovers. 3 s later the cache is slow, by less, and stays so."""

import os
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def age():
    return time.time() - os.path.getmtime("incident") if incident() else -1


def db(path):
    time.sleep(0.15 if 0 <= age() < 6 and not CONTROL else 0.002)


def cache(path):
    time.sleep(0.03 if age() > 9 else 0.001)


def web(path):
    get(24001)
    get(24002)


def main(case):
    case.service("db-1", 24001, db)
    case.service("cache-1", 24002, cache)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/": 80}, slow=40)
    case.judge(
        "cache-1 is slow now; db-1 recovered 34 s ago",
        right=lambda cause: cause["host"] == "cache-1",
    )


run(main, live=True)
