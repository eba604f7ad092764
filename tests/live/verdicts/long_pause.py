"""Traffic pauses for over four minutes.

When it comes back at the same rate, the database is 40 ms slower.
"""

import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get, incident
from tests.live.support.verdicts import run


def db(path):
    time.sleep(0.042 if incident() else 0.002)


def web(path):
    get(24001)


def main(case):
    pause = 20 if CONTROL else 260
    case.service("db-1", 24001, db)
    case.service("web-1", 24000, web)
    case.drive(24000, lambda t: {"/": 0 if -pause < t < 0 else 60}, calm=pause + 40, slow=20)
    case.judge(
        "db-1 is 40 ms slower than before the pause",
        right=lambda cause: cause["host"] == "db-1",
        phrases=False,
    )


run(main, live=True)
