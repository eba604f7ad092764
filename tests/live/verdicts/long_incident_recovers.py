"""The database is 40 ms slower for 270 s, and recovers. `why` is asked 25 s later."""

import os
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run

LENGTH = 60 if CONTROL else 270


def db(path):
    time.sleep(
        0.042 if incident() and time.time() - os.path.getmtime("incident") < LENGTH else 0.002
    )


def web(path):
    get(24001)


def main(case):
    case.service("db-1", 24001, db)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/": 50}, calm=30, slow=LENGTH + 25)
    case.judge(
        "db-1 was slow until 25 s ago, for over half of the latest minute",
        right=lambda cause: cause["host"] == "db-1",
    )


run(main, live=True)
